#pragma once

#include "sim/frame.hpp"
#include "sim/model_maps.hpp"

namespace tidemesh::lab {

// The real BPF programs, compiled for this machine, with one daemon's maps.
class Programs {
 public:
  // Those for bridges' ports and a border's LAN have no interface here.
  enum Name : uint8_t { access_in, mesh_in, mesh_out, hub_out, uplink_in, copy_access, copy_delivered };

  // What a packet carries, but for the count of turns that would end a loop.
  struct Stamp {
    uint32_t word = 0;
    uint16_t tag = 0;
    bool operator==(const Stamp&) const = default;
  };

  // Where the routes lead.
  struct Way {
    Stamp stamp;
    Mac neighbour;
    std::optional<uint32_t> detour_end;  // the lasting id of the router that a detour takes it to instead
  };

  Programs(const Pool& pool, bool border);

  // Gives the program's result, and adds any frames that it has cloned.
  int run(Name program, Frame& frame, Time now, std::vector<Frame>& clones);
  // None unless that is to a neighbour. It changes nothing, so any thread may ask.
  std::optional<Way> way_to(Ipv4 address, Stamp stamp, Time now) const;
  uint32_t bindings() const { return border_ ? 350'000 : 0; }  // as with 512 MB
  const bpf::Tables& shared() const { return *tables_; }

  // By its name in bpf/maps.hpp. Tables is in ".bss".
  std::shared_ptr<ModelMap>& map(std::string_view name);
  ModelRing& alerts() { return alerts_; }

 private:
  std::vector<std::shared_ptr<ModelMap>> maps_;
  bpf::Tables* tables_;
  bool border_;
  ModelRing alerts_;
};

}  // namespace tidemesh::lab

#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "linux/kernel/networks.hpp"
#include "mesh/network_exits.hpp"

namespace tidemesh::os {

// One of the programs' maps, in the kernel or in the simulator. Keys and values have the sizes that
// bpf/maps.hpp declares.
class Map {
 public:
  virtual ~Map() = default;

  // False if there is no such entry.
  virtual bool read(const void* key, void* value) = 0;
  // Gives 0 or a negative error number. The flags are BPF_ANY, BPF_NOEXIST or BPF_EXIST.
  virtual int put(const void* key, const void* value, uint64_t flags) = 0;
  virtual bool erase(const void* key) = 0;
  // The key that follows `last`, or the first if that is null or has gone. False at the end.
  virtual bool next_key(const void* last, void* key) = 0;
  template <typename Key>
  std::vector<Key> keys() {
    std::vector<Key> all;
    for (Key key{}; next_key(all.empty() ? nullptr : &all.back(), &key);) all.push_back(key);
    return all;
  }
  // The first bytes of an array that is BPF_F_MMAPABLE.
  virtual std::shared_ptr<void> share(size_t bytes) = 0;
};

// Fills the programs' maps and tables. It makes no system call, so the simulator runs it too.
class Maps {
 public:
  // Where the programs run.
  struct Place {
    std::function<std::shared_ptr<Map>(const char* name)> open;  // only the constructor calls it
    std::function<Time()> now;                                   // by the programs' clock
    uint64_t salt = 0;
  };

  // The entries of the maps that are to be loaded with another size than they declare. Only a border has
  // bindings.
  static std::map<std::string, uint32_t> sizes(const Pool& pool, uint32_t bindings);
  Maps(const Pool& pool, uint32_t bindings, const Place& place);

  // Those of docs/exits.md.
  struct Flows {
    std::shared_ptr<Map> plans;
    std::shared_ptr<Map> hints;
    std::shared_ptr<Map> bindings;
    std::shared_ptr<Map> clients;
  };

  const Flows& flows() const { return flows_; }
  Map& network_exits() const { return *network_exits_; }
  Time now() const { return now_(); }
  bpf::Tables& tables() { return *static_cast<bpf::Tables*>(tables_.get()); }
  // One entry for each address of the pool.
  bpf::HostEntry* hosts() { return static_cast<bpf::HostEntry*>(hosts_.get()); }
  // Routes a prefix to a place in Tables::hops, or forgets it.
  void set_prefix(const Prefix& prefix, std::optional<uint8_t> hop);
  void set_router(uint32_t hardware, std::optional<uint16_t> anchor);
  // Names the place in Tables::outlets for frames to that neighbour, or forgets it.
  void set_place(const bpf::HopKey& key, std::optional<uint8_t> place);
  // Only InterfaceSetup's thread calls this.
  void set_own_addresses(const std::set<Prefix>& addresses);
  // Only for a change.
  void set_banned(Mac phone, bool banned);
  void set_garden(const std::vector<Prefix>& prefixes);
  void set_networks(const Networks& networks);
  const Networks& networks() const { return known_networks_; }
  void set_network_exits(const mesh::NetworkExits& exits);
  // Only a change in them has meaning.
  uint64_t replies(bool v4) { return tables().replies[v4 ? 1 : 0]; }
  uint64_t uplink_replies() { return replies(false) + replies(true); }
  // That count, the bytes that a border has carried, and the packets dropped for each reason.
  std::map<std::string_view, uint64_t> counters();
  // On a border, by place in the pool.
  std::span<bpf::Holding> holdings() { return {static_cast<bpf::Holding*>(holdings_.get()), tables().size}; }
  // These two are Host's, for a place in the pool.
  std::optional<Time> last_heard(uint32_t index);
  void expect_replay(uint32_t index);

 private:
  std::function<Time()> now_;
  // The lab finds the tables' size through their descriptors, so the two arrays stay open too.
  std::shared_ptr<Map> tables_map_;
  std::shared_ptr<Map> hosts_map_;
  std::shared_ptr<Map> prefixes_;
  std::shared_ptr<Map> own_addresses_;
  std::shared_ptr<Map> networks_;
  std::shared_ptr<Map> network_exits_;
  std::shared_ptr<Map> more_routers_;
  std::shared_ptr<Map> places_;
  std::shared_ptr<Map> bans_;
  std::shared_ptr<Map> garden_;
  Flows flows_;
  std::shared_ptr<void> tables_;
  std::shared_ptr<void> hosts_;
  std::shared_ptr<void> holdings_;
  std::set<Prefix> own_;
  Networks known_networks_;
  mesh::NetworkExits known_network_exits_;
  std::vector<Prefix> known_garden_;
};

bpf::Address address_in_maps(const Prefix& prefix);
inline uint32_t exit_code(std::optional<ExitId> exit) { return exit ? bpf::kExit | *exit % bpf::kExit : 0; }
bpf::Stops stops_of(const Stops& stops);

// As the programs count them, but never 0.
inline uint32_t second_of(Time time) { return std::max<uint32_t>(time.time_since_epoch() / 1s, 1); }

// The programs read while the daemon writes, and must see whole values, in the order written.
template <typename T>
void publish(T& place, std::type_identity_t<T> value) {
  std::atomic_ref(place).store(value, std::memory_order_release);
}

}  // namespace tidemesh::os

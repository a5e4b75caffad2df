#pragma once

#include "base/token_bucket.hpp"
#include "exits/messages.hpp"
#include "mesh/borders.hpp"

namespace tidemesh::exits {

// Gives every border a copy of the others' calls: their translated datagram flows that stay in use. A call
// can only move to a border that is in reach, and so that one can say whose it is.
class Mirror {
 public:
  static constexpr size_t kMostOwn = 32'768;
  static constexpr size_t kMostCopies = 65'536;
  static constexpr size_t kMostOfAddress = 256;

  // Whether the phone was last seen at a router that is out of reach.
  using IsCutOff = std::function<bool(Ipv4 address)>;

  Mirror(Context& context, mesh::Mesh& mesh, const mesh::Borders& borders, IsCutOff is_cut_off = {});

  // This router is one of several borders, and translates.
  bool is_needed() const;
  // Takes what it has let out for one address. A flow is a call once it is found to have been used again.
  void look_at(Ipv4 address, std::span<const Flow> flows);
  // After some addresses.
  void pass_on();
  // With this border's own, which its kernel may have had to forget.
  std::vector<Call> calls_of(Ipv4 address) const;

  void on_message(RouterId from, const Calls& told);
  void on_message(RouterId from, const CallsHeard& receipt);

 private:
  using Name = std::tuple<Ipv4, uint32_t, uint32_t>;  // address, fingerprint and senders
  struct Own {
    Time used;
    Time listed;  // or else first seen
    uint32_t serial = 0;
  };
  struct Copy {
    Time used;
    ExitId exit = 0;
    Time hidden = Time::min();  // when its border and its phone were last both out of reach
  };
  struct Peer {
    uint32_t heard = 0;  // a serial
    unsigned attempts = 0;
    Time due;
  };

  void list(const Name& name, Own& own);
  void keep(const Name& name, Copy copy);
  void forget_the_lapsed();
  bool is_owed(const Peer& peer) const { return log_.upper_bound(peer.heard) != log_.end(); }
  void tell();
  void tell(RouterId border, Peer& peer);

  Context& context_;
  mesh::Mesh& mesh_;
  const mesh::Borders& borders_;
  IsCutOff is_cut_off_;
  std::map<Name, Own> own_;
  std::map<uint32_t, Name> log_;    // those that are calls, by serial
  std::map<Name, Copy> copies_;     // all borders' calls
  std::map<RouterId, Peer> peers_;  // the borders that are listed
  uint32_t serial_ = 0;
  TokenBucket bytes_;
  Time tidied_;
  Timer telling_;
};

}  // namespace tidemesh::exits

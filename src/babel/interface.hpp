#pragma once

#include "babel/airtime.hpp"
#include "babel/auth.hpp"
#include "babel/chunks.hpp"
#include "babel/liveness.hpp"
#include "core/context.hpp"

namespace tidemesh::babel {

// A mesh interface that is up: packs chunks into packets, and puts a Hello in each multicast one.
class Interface {
 public:
  // Of its neighbours, while they are being counted.
  struct Tally {
    size_t present = 0;
    size_t up = 0;
    size_t overdue = 0;
    Duration queue{};
  };

  Interface(Context& context, Nonces& nonces, InterfaceId id, const Ipv6& address);

  InterfaceId id() const { return id_; }
  const Ipv6& address() const { return address_; }

  // For the TLVs of one packet.
  size_t room() const { return signer_.room(); }
  size_t safe_room() const { return room() - (kMaxPacket - kSafePacket); }
  // Chunks share a packet only within the safe room. `first` is one more, unless it is empty.
  void send(const Ipv6& to, Bytes first, const Chunks& chunks, Urgency urgency);
  // As Host::send_wrapped().
  void send_wrapped(const Ipv6& to, Bytes chunk, bool v6);

  // Goes with every Hello once this interface's address is heard as a sender's, to show whose packet that is.
  std::optional<Identity> signature;
  Chunks multicast;
  Urgency multicast_urgency = Urgency::routine;
  Writer repeat;  // for the next Hello that has nothing else to carry
  Time hello_due;
  Time eager_until;  // Hellos go twice as often, so that the neighbours measure their links sooner
  Timing timing;
  Airtime airtime;
  Tally tally;

 private:
  Context& context_;
  InterfaceId id_;
  Ipv6 address_;
  Signer signer_;
  uint16_t hello_seqno_;
};

}  // namespace tidemesh::babel

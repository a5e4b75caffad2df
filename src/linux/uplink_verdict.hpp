#pragma once

#include <boost/circular_buffer.hpp>

#include "core/host.hpp"

namespace tidemesh::os {

// Judges an upstream by the rounds of checks in which it gave a sign of life.
class UplinkVerdict {
 public:
  // Ends a round. `routed` says whether the uplink has a carrier and a default route.
  void on_round(bool routed);
  void on_echo();
  // Phones have had replies from the internet, or the route is all that is asked for.
  void on_proof();
  Upstream state() const { return state_; }
  // It has no route, or one that has only just come and has yet to prove itself.
  bool on_trial() const;

 private:
  uint32_t patience() const;

  Upstream state_ = Upstream::down;
  uint32_t routed_ = 0;                 // rounds since it had no route
  uint32_t silent_ = 0;                 // since any sign of life
  std::optional<uint32_t> since_echo_;  // since an answer to a ping
  // The rounds between the last few answers, which show a gateway that rations them.
  boost::circular_buffer<uint32_t> gaps_{5};
  uint32_t alive_ = 0;  // rounds since the first sign of life that followed a silence
  uint32_t probation_ = 1;
};

// Judges a link with nothing to ping, by whether anything comes in while packets keep going out.
class Conversation {
 public:
  // Ends a round, given the link's counts of packets. False while it is talked to and says nothing.
  bool on_round(uint64_t sent, uint64_t received);

 private:
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  uint32_t unanswered_ = 0;  // rounds in which something went out, since anything came in
  uint32_t idle_ = 0;        // rounds since anything went out
};

// Judges a route that only packets with a firewall mark take, by what becomes of phones' packets.
class MarkedRoute {
 public:
  // Ends a round. `needed` says that there is no other route, and the others what phones have had since the
  // last.
  void on_round(bool needed, bool replied, bool refused);
  // False while phones' packets have lately been refused, and none is answered.
  bool takes_packets() const;

 private:
  uint32_t unanswered_ = 0;  // rounds in which it was needed, since a reply
  uint32_t owed_ = 0;        // rounds with a reply that it takes to make up for the last refusal
};

}  // namespace tidemesh::os

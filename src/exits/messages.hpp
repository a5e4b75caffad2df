#pragma once

#include "core/flow.hpp"
#include "core/messages.hpp"

namespace tidemesh {

inline void put(Writer& out, const TcpEnds& ends) { out.u32(ends.peer.value).u32(ends.ports); }
inline void get(Reader& in, TcpEnds& ends) { ends = {{in.u32()}, in.u32()}; }
inline void put(Writer& out, const TcpEnds6& ends) {
  out.put(ends.peer.bytes).u64(ends.interface).u32(ends.ports);
}
inline void get(Reader& in, TcpEnds6& ends) { ends = {{in.array<16>()}, in.u64(), in.u32()}; }
inline void put(Writer& out, const TcpConnection& each) { put(out.u32(each.phone.value), each.ends); }
inline void get(Reader& in, TcpConnection& each) { each = {{in.u32()}, {{in.u32()}, in.u32()}}; }

}  // namespace tidemesh

namespace tidemesh::exits {

// No page holds more, and they fit one message.
inline constexpr size_t kMaxFlows = 116;
// Nor do all of a phone's pages.
inline constexpr size_t kMostFlows = 452;

struct ToldFlow : Flow {
  static constexpr size_t kBytes = 9;

  Duration waited{};  // for its exit
};

void put(Writer& out, const ToldFlow& flow);
void get(Reader& in, ToldFlow& flow);

inline ToldFlow told(const Flow& flow, Duration waited = {}) { return {flow, waited}; }

// Those that a set could hold.
std::vector<ToldFlow> heard(const std::vector<ToldFlow>& all);

// A border's copy of a datagram flow that has stayed in use.
struct Call {
  static constexpr size_t kBytes = 15;

  Ipv4 address;
  uint32_t fingerprint = 0;
  uint32_t senders = 0;  // as Forwarding::is_anothers takes them
  ExitId exit = 0;
  Duration age{};  // of the last use that is known
};

void put(Writer& out, const Call& call);
void get(Reader& in, Call& call);

// A border's own, to each other border.
struct Calls {
  static constexpr Topic kTopic = Topic::calls;
  static constexpr size_t kMost = 70;
  uint32_t serial = 0;  // of the last
  std::vector<Call> calls;
  auto fields() { return std::tie(serial, calls); }
};

struct CallsHeard {
  static constexpr Topic kTopic = Topic::calls_heard;
  uint32_t serial = 0;
  auto fields() { return std::tie(serial); }
};

// From a phone's old router to its new one.
struct HandFlows {
  template <typename Family>
  struct Ends {
    uint8_t flow = 0;  // its place in the list
    Family ends;
    auto fields() { return std::tie(flow, ends); }
  };
  // If it is one of several pages that are complete only together.
  struct Part {
    uint32_t complete_at = 0;
    uint8_t number = 0;
    uint8_t of = 0;
    auto fields() { return std::tie(complete_at, number, of); }
  };
  // If some border has never answered for the phone.
  struct Doubt {
    uint8_t seconds = 0;        // for which a flow of that one's could live on
    uint16_t all_answered = 0;  // the Outlook::reach() of those that have, or 0
    auto fields() { return std::tie(seconds, all_answered); }
  };

  static constexpr size_t kOtherBytes = 37;
  static constexpr Topic kTopic = Topic::hand_flows;
  Ipv4 address;
  // The version of the location that took the phone away, if these have all its datagram flows; or else 0.
  uint32_t complete_at = 0;
  std::vector<ToldFlow> flows;
  Mac phone{};  // zeros from 0.5.0
  std::vector<Ends<TcpEnds>> ends{};
  Part part{};
  Doubt doubt{};
  std::vector<Ends<TcpEnds6>> ends6{};
  uint8_t receipt = 0;       // what an EndsHeard is to name, if the page has ends
  bool repeated = false;     // for want of that, so only the ends that are lacking count
  bool just_left = false;    // too lately to have begun a call beyond a split
  bool no_stranger = false;  // so a flow with no exit can only be a known border's
  auto fields() {
    return std::tie(address, complete_at, flows, phone, ends, part, doubt, ends6, receipt, repeated,
                    just_left, no_stranger);
  }
};

struct EndsHeard {
  static constexpr Topic kTopic = Topic::ends_heard;
  Ipv4 address;
  uint8_t receipt = 0;
  auto fields() { return std::tie(address, receipt); }
};

// From the new router, if that does not come.
struct WantFlows {
  static constexpr Topic kTopic = Topic::want_flows;
  Ipv4 address;
  Mac phone;
  auto fields() { return std::tie(address, phone); }
};

struct AskBorder {
  static constexpr Topic kTopic = Topic::ask_border;
  // In the round of one that stands in for an AskTracking.
  static constexpr uint32_t kForInquest = 1U << 31;
  uint32_t round = 0;
  std::vector<Ipv4> addresses;
  auto fields() { return std::tie(round, addresses); }
};

// The answer, or a part of it.
struct LetOut {
  struct Phone {
    Ipv4 address;
    std::vector<ToldFlow> flows;  // as Forwarding::is_anothers takes them
    auto fields() { return std::tie(address, flows); }
  };

  static constexpr Topic kTopic = Topic::let_out;
  uint32_t round = 0;
  std::vector<Phone> phones;
  bool tracks = false;        // the border answers AskTracking, which 0.5.0 does not
  std::vector<Call> calls{};  // of those phones, beside their flows
  auto fields() { return std::tie(round, phones, tracks, calls); }
};

struct AskTracking {
  static constexpr Topic kTopic = Topic::ask_tracking;
  static constexpr size_t kMost = 80;  // so that the answer fits one message
  uint32_t round = 0;
  std::vector<TcpConnection> connections;
  auto fields() { return std::tie(round, connections); }
};

// The answer, for those that the border could look up.
struct Tracked {
  struct Connection {
    TcpConnection connection;
    NatState tracking = NatState::none;
    auto fields() { return std::tie(connection, tracking); }
  };

  static constexpr Topic kTopic = Topic::tracking;
  uint32_t round = 0;
  std::vector<Connection> connections;
  auto fields() { return std::tie(round, connections); }
};

// What a border says unasked, of phones whose old router is out of its reach.
struct Orphans {
  static constexpr Topic kTopic = Topic::orphans;
  std::vector<LetOut::Phone> phones;
  bool more = false;  // follows on the receipt
  std::vector<Call> calls{};
  auto fields() { return std::tie(phones, more, calls); }
};

struct OrphansHeard {
  static constexpr Topic kTopic = Topic::orphans_heard;
  std::vector<Ipv4> addresses;
  auto fields() { return std::tie(addresses); }
};

inline OrphansHeard receipt_for(const Orphans& orphans) {
  OrphansHeard receipt;
  for (const LetOut::Phone& phone : orphans.phones) receipt.addresses.push_back(phone.address);
  return receipt;
}

}  // namespace tidemesh::exits

#pragma once

#include <optional>
#include <vector>

#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {

// Finds a line that is dead beyond its gateway. While phones' packets draw nothing, it asks hosts that have
// answered before: a few that answer pings, and then the servers of the connections that the kernel tracks.
// So a phone that calls dead hosts does no harm.
class FarHosts {
 public:
  static constexpr size_t kMost = 4;

  struct Call {
    uint32_t phone;
    uint32_t server;
  };
  struct Round {
    bool sent = false;           // by phones
    bool got_through = false;    // a new connection was answered
    bool heard = false;          // something came for phones, as a stream may when nothing gets out
    bool gateway_fails = false;  // though it used to answer
    std::vector<Call> calls;     // the last SYNs
  };
  struct Ping {
    Prefix host;
    size_t place;       // to which its answer is to be credited
    uint16_t port = 0;  // for a SYN in place of a ping
  };
  // For the next daemon, which could find no host on a dead line.
  struct Saved {
    std::array<Prefix, kMost> hosts;
    bool unreachable = false;
    bool operator==(const Saved&) const = default;
  };

  std::vector<Ping> on_round(const Round& round);
  bool wants_candidate() const;
  std::optional<Ping> try_out(const Prefix& candidate);
  bool wants_servers() const;
  void on_servers(Servers servers);
  void on_echo(size_t place);

  bool unreachable() const;
  // So many servers are silent too that the connections may be ended.
  bool dead() const;

  Saved save() const;
  void recall(const Saved& saved);

 private:
  struct Host {
    Prefix address;
    bool has_answered = false;
    uint32_t misses = 0;
  };
  // The SYNs since anything was last answered. Ages are in rounds.
  struct Calls {
    Call first;
    uint32_t age = 0;
    uint32_t age_of_last = 0;
    std::optional<uint32_t>
        age_of_witness;  // that shows it to be more than one phone's or one host's trouble
  };

  void note_calls(const Round& round);
  bool calls_wait() const;
  bool suspects() const;
  void end_doubt();

  std::vector<Host> hosts_{kMost};
  std::optional<Calls> calls_;
  std::optional<Servers> servers_;  // once they have been looked up in this doubt
  uint32_t unanswered_ = 0;         // rounds in which all have been asked
  uint32_t servers_unanswered_ = 0;
  uint32_t until_candidate_ = 0;
  uint32_t until_servers_ = 0;
  uint32_t rest_ = 0;
};

}  // namespace tidemesh::os

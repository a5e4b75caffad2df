#pragma once

#include <optional>
#include <vector>

#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {

// Finds a line that is dead beyond its gateway. While phones' packets draw nothing, or most of their new
// connections fail, it asks hosts that have answered before: a few that have answered its own checks, and
// then the servers of the connections that the kernel tracks. So a phone that calls dead hosts does no harm.
class FarHosts {
 public:
  static constexpr size_t kMost = 4;

  struct Call {
    uint32_t phone;
    Prefix server;
    uint16_t port = 0;  // 0 if it may not be asked
  };
  struct Round {
    bool sent = false;           // by phones
    uint32_t syns = 0;           // of theirs
    uint32_t accepted = 0;       // SYNs, of this round or an earlier one
    bool heard = false;          // something came for phones, as a stream may when nothing gets out
    bool gateway_fails = false;  // though it used to answer
    std::vector<Call> calls;     // the last SYNs
  };
  struct Ping {
    Prefix host;
    size_t place;       // to which an echo is to be credited
    uint16_t port = 0;  // for a SYN in place of a ping
  };
  // For the next daemon, which could find no host on a dead line.
  struct Saved {
    std::array<Prefix, kMost> hosts;
    bool unreachable = false;
    bool operator==(const Saved&) const = default;
  };

  std::vector<Ping> on_round(const Round& round);
  // To those that have answered before.
  std::vector<Ping> ask_known();
  bool wants_candidate() const;
  std::optional<Ping> try_out(const Prefix& candidate);
  bool wants_servers() const;
  void on_servers(Servers servers);
  void on_echo(size_t place);
  // Gives whether that shows the internet to be in reach.
  bool on_knock_answer(const Prefix& server, uint16_t port, bool accepted);

  bool unreachable() const;
  // Something that used to answer is silent, and so many servers are too that the connections may be ended.
  bool dead() const;

  Saved save() const;
  void recall(const Saved& saved);

 private:
  struct Host {
    Prefix address;
    bool has_answered = false;
    uint32_t misses = 0;
    uint16_t port = 0;  // as in Ping
  };
  // The SYNs since most got through, or a check was answered. Ages are in rounds.
  struct Calls {
    Call first;
    std::vector<Call> last;  // kMost at most
    uint32_t age = 0;
    uint32_t age_of_last = 0;
    std::optional<uint32_t>
        age_of_witness;  // that shows it to be more than one phone's or one host's trouble
  };

  void note_calls(const Round& round);
  std::vector<Ping> knock_again() const;
  bool calls_fail() const;
  bool only_an_accepted_syn_will_do() const;
  bool most_get_through(const Round& round);
  std::optional<size_t> place_for(const Prefix& address) const;
  bool knows_hosts() const;
  bool calls_wait() const;
  bool suspects() const;
  void on_proof();
  void end_doubt();

  std::vector<Host> hosts_{kMost};
  std::optional<Calls> calls_;
  double balance_ = 0;              // accepted SYNs less the others, where older ones weigh less
  std::optional<Servers> servers_;  // once they have been looked up in this doubt
  uint32_t asked_ = 0;              // rounds of this doubt
  uint32_t unanswered_ = 0;         // those in which all have been asked, since an echo
  uint32_t servers_unanswered_ = 0;
  bool gateway_failed_ = false;
  bool knock_answered_ = false;  // in this doubt
  uint32_t until_candidate_ = 0;
  uint32_t until_servers_ = 0;
  uint32_t rest_ = 0;
};

}  // namespace tidemesh::os

#pragma once

#include <map>

#include "leasing/leasing.hpp"
#include "table/eras.hpp"

namespace tidemesh::roaming {

// From the router of a phone that is barred from an address, to the router of the phone that wins it.
struct Challenge {
  static constexpr Topic kTopic = Topic::challenge;
  Ipv4 address;
  Mac winner;
  table::Stamp renewed = 0;   // the winner's last renewal that the sender knows
  bool seems_unused = false;  // by the sender's table, which may have a lease that the other lacks
  std::optional<bool> over;   // by the sender's wall clock, if it has one that can date the claim
  auto fields() { return std::tie(address, winner, renewed, seems_unused, over); }
};

struct Ruling : Challenge {
  static constexpr Topic kTopic = Topic::ruling;
  bool gives_way = false;
  auto fields() { return std::tie(address, winner, renewed, gives_way); }
};

// From the winner's router to others: does your wall clock show that this deadline has passed?
struct AskClock {
  static constexpr Topic kTopic = Topic::ask_clock;
  Ipv4 address;
  Mac winner;
  table::Reading deadline;
  auto fields() { return std::tie(address, winner, deadline.era, deadline.stamp); }
};

struct ClockSays {
  static constexpr Topic kTopic = Topic::clock_says;
  Ipv4 address;
  Mac winner;
  std::optional<bool> over;
  auto fields() { return std::tie(address, winner, over); }
};

// Keeps a lease that nobody uses from beating one in use. Before a phone is refused or thrown off, the
// winner's router is asked. If the winner's claim is in doubt, that router asks its phone.
//
// The outcome is a record in the table, so the winner still follows from the claims alone.
class Challenges {
 public:
  static constexpr Duration kLongestWait = 2s;
  static constexpr size_t kMaxOpen = 1024;

  using Message = std::variant<Challenge, Ruling, AskClock, ClockSays>;
  // Whether a location of the address with that tag is the phone's.
  using Names = std::function<bool(table::PhoneTag tag, Mac phone, Ipv4 address)>;

  Challenges(Context& context, const table::Table& table, const table::Eras& eras, mesh::Mesh& mesh,
             access::Server& server, leasing::Leasing& leases, Names names)
      : context_(context),
        table_(table),
        eras_(eras),
        mesh_(mesh),
        server_(server),
        leases_(leases),
        names_(std::move(names)) {}

  // How long to wait before calling again. Zero means that the phone may be judged by the table as it is.
  Duration challenge(Mac phone, Ipv4 address);
  void on_sighting(Mac phone, Ipv4 address);

  void on_message(RouterId from, const Challenge& challenge);
  void on_message(RouterId from, const Ruling& ruling);
  void on_message(RouterId from, const AskClock& question);
  void on_message(RouterId from, const ClockSays& answer);

 private:
  // One that this router has made.
  struct Open {
    Challenge question;
    Mac loser;
    Time began;           // the last round of asking
    Time needed;          // last
    bool upheld = false;  // later rounds hold nothing up
    Timer retry;
  };
  // Of a phone whose claim is in doubt.
  struct Hearing {
    Time began;
    Time next_probe = Time::min();
    int probes = 0;
    std::optional<Ipv4> answered_from;
    RouterId asker;
    Challenge question;
    std::map<RouterId, std::optional<bool>> clocks;  // what they say; at most kClocksAsked
  };

  std::optional<Anchor> host_of(Mac phone) const;
  Anchor judge_of(const Challenge& question) const;
  std::optional<bool> over_by_wall_clock(table::Reading deadline) const;
  bool over_by_either_clock(const Challenge& challenge, const table::Claim& record) const;
  void ask(Open& open);
  std::vector<RouterId> other_clocks(RouterId asker) const;
  std::optional<bool> over_by_most_clocks(const Hearing& hearing, table::Reading deadline) const;
  // In silence the claim gives way if it seems `unused`, or if most clocks show that its `deadline` has
  // passed.
  void hear(RouterId asker, const Challenge& challenge, bool unused, std::optional<table::Reading> deadline);
  void rule(RouterId asker, const Challenge& challenge, bool gives_way);

  Context& context_;
  const table::Table& table_;
  const table::Eras& eras_;
  mesh::Mesh& mesh_;
  access::Server& server_;
  leasing::Leasing& leases_;
  Names names_;
  std::map<Ipv4, Open> open_;                         // at most kMaxOpen; beyond that a winner stands unasked
  std::map<std::pair<Mac, Ipv4>, Hearing> hearings_;  // likewise
};

}  // namespace tidemesh::roaming

#pragma once

#include <map>
#include <set>

#include "core/messages.hpp"
#include "core/views.hpp"
#include "mesh/mesh.hpp"
#include "table/table.hpp"

namespace tidemesh::roaming {

// Asks the router that has an address's route what it knows of a phone.
struct AskHosting {
  static constexpr Topic kTopic = Topic::ask_hosting;
  Ipv4 address;
  Mac phone;
  bool on_credit = false;  // the asker's phone uses the address, and nobody claims it
  bool clone = false;      // both routers have a phone with that MAC address
  bool awake = false;      // the asker has heard its phone lately
  Duration asked{};        // by the asker's uptime
  auto fields() { return std::tie(address, phone, on_credit, clone, awake, asked); }
};

struct Hosting {
  static constexpr Topic kTopic = Topic::hosting;
  Ipv4 address;
  Mac phone;
  bool shared = false;              // another phone uses the address on credit there
  std::optional<Duration> silence;  // since the phone was heard; nothing if it is not there
  Duration asked{};                 // from the question, since several may be on their way
  Duration stay{};                  // since the phone came
  auto fields() { return std::tie(address, phone, shared, silence, asked, stay); }
};

// Settles which router has a route when the phone cannot: it is asleep, or there are two with its MAC
// address. The later sighting wins. Routers compare ages for that, since stamps from two sides of a split
// cannot tell.
class Contests {
 public:
  using Message = std::variant<AskHosting, Hosting>;

  class Stations {
   public:
    virtual ~Stations() = default;
    // When the phone was last heard, if it may be here.
    virtual std::optional<Time> heard(Mac phone) const = 0;
    // Its access point lists it, and no frame has come since the time that the list gives.
    virtual bool only_listed(Mac phone) const = 0;
    // When the visit of a phone that may be here began.
    virtual Time came(Mac phone) const = 0;
    // Dates a listed phone as late as the list allows, if that makes it later than a sighting elsewhere.
    virtual void on_came_from_elsewhere(Mac phone, Time heard_there) = 0;
    virtual std::optional<Mac> on_credit(Ipv4 address) const = 0;
    virtual void probe_once(Mac phone, Ipv4 address) = 0;
    // Each of these two ends the contest. `unopposed`: there was nobody to ask.
    virtual void on_contest_won(Mac phone, Ipv4 address, bool unopposed) = 0;
    virtual void on_contest_lost(Mac phone) = 0;
    virtual void on_credit_shared(Mac phone, Ipv4 address) = 0;
  };

  Contests(Context& context, const table::Table& table, mesh::Mesh& mesh, Stations& stations)
      : context_(context), table_(table), mesh_(mesh), stations_(stations) {}

  // `yielding`: the phone is heard here, and yet the route keeps being taken. It is then left to the other
  // router for as long as that hears its own phone. `beaten` is the version of the location that won.
  void open(Mac phone, Ipv4 address, table::Stamp beaten, bool yielding);
  void close(Mac phone, Ipv4 address) { contests_.erase({phone, address}); }
  void close(Mac phone);
  std::vector<Mac> contenders(Ipv4 address) const;
  bool yielding(Mac phone, Ipv4 address) const;
  // A phone that hovers between two lampposts arrives each time, and is no clone.
  void on_arrival(Mac phone);
  // Asks once, to learn whether another phone uses the address on credit too.
  void ask(Mac phone, Ipv4 address, bool clone = false);

  void on_next_hop_changed(Anchor anchor);

  void on_message(RouterId from, const AskHosting& ask);
  void on_message(RouterId from, const Hosting& hosting);

  std::vector<ConflictView> clones() const;

 private:
  using Key = std::pair<Mac, Ipv4>;
  struct Contest {
    Time opened;
    table::Stamp beaten = 0;
    bool yielding = false;
    bool clone = false;
    Time asked;
    Time probed = Time::min();  // when the other router last probed its phone
    uint8_t ignored = 0;        // such probes in a row
    unsigned attempts = 0;
    Timer timer;
  };
  struct Clone {
    Ipv4 address;
    Time since;
    Time last;
  };

  std::optional<Anchor> answers_for(Ipv4 address) const;
  void pursue(Key key);
  void report_clone(Mac phone, Ipv4 address, RouterId other);

  Context& context_;
  const table::Table& table_;
  mesh::Mesh& mesh_;
  Stations& stations_;
  std::map<Key, Contest> contests_;  // at most one for each address of each station
  std::set<RouterId> in_reach_;      // at most one for each anchor
  std::map<Mac, Clone> clones_;      // at most kMaxClones
};

}  // namespace tidemesh::roaming

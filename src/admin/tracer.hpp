#pragma once

#include "admin/channels.hpp"
#include "admin/reception.hpp"
#include "core/views.hpp"

namespace tidemesh::admin {

// A border by which a phone's connections leave, or its next one would.
struct ExitUse {
  ExitId exit = 0;
  uint32_t flows = 0;
  bool takes_new = false;
  bool lost = false;
  auto fields() { return std::tie(exit, flows, takes_new, lost); }
};

// What one router on the way does with a phone's packets.
struct Hop {
  enum class Outcome : uint8_t {
    forwards,
    delivers,
    no_route,
    unknown_phone,
    stock_neighbour,
    phone_gone,
    leaves,
    no_way_out,
    captive,
    provider_silent
  };
  static constexpr size_t kMostExits = 16;

  uint32_t hardware = 0;
  std::string name;
  Outcome outcome{};
  uint32_t next = 0;           // the router that it forwards to; with no route, the one that it cannot reach
  uint16_t cost = 0;           // of that link
  std::vector<ExitUse> exits;  // if it delivers; the busiest first
  mesh::LinkLoad load;         // of the link that it forwards by
  std::optional<Reception> reception;  // if it delivers
  auto fields() { return std::tie(hardware, name, outcome, next, cost, exits, load, reception); }
};

// From the router that asks to the phone, from there to the phone's busiest exit, and back to the phone.
enum class Leg : uint8_t { to_phone, out, back };

// A location, as a probe carries it in place of a packet's stamp. Far tables may have an older one.
struct Place {
  RouterId router;
  uint32_t version = 0;  // 0 for none
  uint32_t age_s = 0;
  auto fields() { return std::tie(router, version, age_s); }
};

struct Path {
  std::map<uint8_t, Hop> hops;  // by distance; a gap is a router that did not answer
  bool loops = false;
};

struct Trace {
  const Path& path(Leg leg) const { return paths.at(static_cast<size_t>(leg)); }

  // With the true router, if this one's table is behind.
  LeaseView updated(LeaseView lease) const;

  Ipv4 address;
  Leg last_leg{};
  bool v4 = true;  // the family whose way out it follows
  std::array<Path, 3> paths;
  bool finished = false;
  std::optional<Mac> guest;  // the phone that is served on credit at the address
  Place place;               // the latest on the way to the phone
};

// Follows a phone's packets. A probe goes from router to router as they would, and each reports.
class Tracer {
 public:
  static constexpr Duration kLimit = 4s;
  static constexpr Duration kGlanceLimit = 1s;
  static constexpr size_t kMaxTraces = 16;

  struct Probe {
    static constexpr Topic kTopic = Topic::probe;
    RouterId origin;
    uint32_t trace = 0;
    Ipv4 address;
    uint8_t distance = 0;
    Leg leg{};
    Leg last_leg{};
    std::optional<ExitId> wrapped_for;  // on the way out; with none it follows the default route
    bool v4 = true;
    Place place;
    auto fields() {
      return std::tie(origin, trace, address, distance, leg, last_leg, wrapped_for, v4, place);
    }
  };
  struct Report {
    static constexpr Topic kTopic = Topic::report;
    RouterId origin;
    uint32_t trace = 0;
    uint8_t distance = 0;
    Leg leg{};
    Hop hop;
    uint8_t hops_left = 255;
    std::optional<Mac> guest;
    Place place;
    auto fields() { return std::tie(origin, trace, distance, leg, hop, hops_left, guest, place); }
  };
  using Message = std::variant<Probe, Report>;

  // What this router's tables say of a packet. Unless there is a `via`, the path ends with that outcome.
  struct Step {
    Hop::Outcome outcome{};
    uint32_t toward = 0;
    std::optional<NextHop> via;
    std::vector<ExitUse> exits;
    std::optional<ExitId> wraps_for;  // most packets of the phone that it delivers to
    std::optional<Mac> guest;
    std::optional<Reception> reception;
    Place place;
  };

  Tracer(Context& context, const babel::Speaker& speaker, const mesh::Mesh& mesh, Channels& channels,
         std::function<Step(const Probe&)> look_up)
      : context_(context),
        speaker_(speaker),
        mesh_(mesh),
        channels_(channels),
        look_up_(std::move(look_up)) {}

  // The result fills in as reports come. It is finished at once if too many traces are running.
  std::shared_ptr<const Trace> start(Ipv4 address, bool v4 = true) {
    return begin({address, Leg::back, v4}, kLimit, kMaxTraces);
  }
  // Goes only as far as the phone, gives up sooner, and leaves room for whole traces.
  std::shared_ptr<const Trace> glance(Ipv4 address) {
    return begin({address, Leg::to_phone}, kGlanceLimit, kMaxTraces / 2);
  }

  void on_message(NeighbourId /*from*/, const Probe& probe) { follow(probe); }
  void on_message(NeighbourId /*from*/, const Report& report) { pass_back(report); }

 private:
  struct Running {
    std::shared_ptr<Trace> trace;
    Time deadline;
    unsigned attempt = 0;
    Timer timer;
  };

  std::shared_ptr<const Trace> begin(Trace wanted, Duration limit, size_t most_running);
  void send(uint32_t number);
  // Reports, and passes the probe on if packets would go on.
  void follow(Probe probe);
  void pass_back(Report report);
  void on_report(const Report& report);

  Context& context_;
  const babel::Speaker& speaker_;
  const mesh::Mesh& mesh_;
  Channels& channels_;
  const std::function<Step(const Probe&)> look_up_;
  std::map<uint32_t, Running> running_;
  uint32_t next_number_ = 0;
};

}  // namespace tidemesh::admin

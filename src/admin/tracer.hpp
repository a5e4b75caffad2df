#pragma once

#include "admin/channels.hpp"

namespace tidemesh::admin {

// What one router on the way does with packets for a phone.
struct Hop {
  enum class Outcome : uint8_t { forwards, delivers, no_route, unknown_phone, stock_neighbour, phone_gone };

  uint32_t hardware = 0;
  std::string name;
  Outcome outcome{};
  uint32_t next = 0;  // the router that it forwards to; with no route, the one that it cannot reach
  uint16_t cost = 0;  // of that link
  auto fields() { return std::tie(hardware, name, outcome, next, cost); }
};

struct Trace {
  Ipv4 address;
  std::map<uint8_t, Hop> hops;  // by distance; a gap is a router that did not answer
  bool loops = false;
  bool finished = false;
};

// Follows the host route to a phone. A probe goes from router to router as packets would, and each reports.
class Tracer {
 public:
  static constexpr Duration kLimit = 4s;
  static constexpr size_t kMaxTraces = 16;

  struct Probe {
    static constexpr Topic kTopic = Topic::probe;
    RouterId origin;
    uint32_t trace = 0;
    Ipv4 address;
    uint8_t distance = 0;
    auto fields() { return std::tie(origin, trace, address, distance); }
  };
  struct Report {
    static constexpr Topic kTopic = Topic::report;
    RouterId origin;
    uint32_t trace = 0;
    uint8_t distance = 0;
    Hop hop;
    uint8_t hops_left = 255;
    auto fields() { return std::tie(origin, trace, distance, hop, hops_left); }
  };
  using Message = std::variant<Probe, Report>;
  using Locate = std::function<std::optional<LocationView>(Ipv4)>;

  Tracer(Context& context, const babel::Speaker& speaker, const mesh::Mesh& mesh, Channels& channels,
         Locate locate, std::function<bool(Ipv4)> delivers)
      : context_(context),
        speaker_(speaker),
        mesh_(mesh),
        channels_(channels),
        locate_(std::move(locate)),
        delivers_(std::move(delivers)) {}

  // The result fills in as reports come. It is finished at once if too many traces are running.
  std::shared_ptr<const Trace> start(Ipv4 address);

  void on_message(NeighbourId from, const Probe& probe);
  void on_message(NeighbourId from, Report report);

 private:
  struct Running {
    std::shared_ptr<Trace> trace;
    Time began;
    unsigned attempt = 0;
    Timer timer;
  };

  void send(uint32_t number);
  void on_report(const Report& report);
  // Passes the probe on, if packets would go on.
  Hop follow(Probe probe);

  Context& context_;
  const babel::Speaker& speaker_;
  const mesh::Mesh& mesh_;
  Channels& channels_;
  const Locate locate_;
  const std::function<bool(Ipv4)> delivers_;
  std::map<uint32_t, Running> running_;
  uint32_t next_number_ = 0;
};

}  // namespace tidemesh::admin

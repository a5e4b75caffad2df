#include "world/tracer.hpp"

#include <fmt/format.h>

#include "scenario/words.hpp"
#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr std::array kSights{"associated", "left",      "ack",     "nak",      "deauth",
                             "released",   "expired",   "reached", "discover", "declined",
                             "request",    "solicited", "assumed"};
constexpr std::array kEvents{"ready",    "lease", "declined",     "revoked",        "expired", "location",
                             "conflict", "clone", "neighbour up", "neighbour down", "problem"};

const char* name_of(EventKind kind) { return kEvents.at(static_cast<size_t>(kind)); }

}  // namespace

Tracer::Tracer(const Shard& shard) : shard_(shard), active_(shard.plan().options.tracing()) {}

bool Tracer::wants(RouterIndex router, Ipv4 address, PhoneIndex phone) const {
  if (!active_) return false;
  const Plan& plan = shard_.plan();
  const RunOptions& options = plan.options;
  return options.trace_all || options.trace_router == plan.scenario.routers[router].id ||
         options.trace_address == address ||
         (phone < plan.scenario.phones.size() && options.trace_phone == plan.scenario.phones[phone].id);
}

Ipv4 Tracer::address() const { return shard_.plan().options.trace_address.value_or(Ipv4{}); }

std::string Tracer::via(RouterIndex neighbour) const {
  return neighbour == kNone ? "unreachable"
                            : fmt::format("via {}", shard_.plan().scenario.routers.at(neighbour).id);
}

void Tracer::print(RouterIndex router, std::string_view text) const {
  const std::chrono::duration<double> t = shard_.origin() ? shard_.elapsed() : shard_.now() - Time{};
  fmt::print("{}{:10.6f} router {}: {}\n", shard_.origin() ? "" : "warm-up ", t.count(),
             shard_.plan().scenario.routers[router].id, text);
}

void Tracer::on_sight(const Sight& sight) const {
  if (!wants(sight.router, sight.address, sight.phone)) return;
  print(sight.router, fmt::format("phone {} saw {} {}{}", shard_.plan().scenario.phones[sight.phone].id,
                                  kSights.at(static_cast<size_t>(sight.saw)), to_string(sight.address),
                                  sight.saw == Saw::ack ? fmt::format(" for {} s", sight.lease_s) : ""));
}

void Tracer::on_table_event(const TableEvent& event) const {
  if (!wants(event.router, event.address, event.phone) && !wants(event.router, event.address, event.other))
    return;
  const Scenario& scenario = shard_.plan().scenario;
  std::string text = fmt::format("{} {}", name_of(event.kind), to_string(event.address));
  if (event.phone < scenario.phones.size()) text += fmt::format(" phone {}", scenario.phones[event.phone].id);
  if (event.other < scenario.phones.size())
    text += fmt::format(" against {}", scenario.phones[event.other].id);
  if (event.at < scenario.routers.size()) text += fmt::format(" at {}", scenario.routers[event.at].id);
  if (event.kind == EventKind::lease) text += event.firm ? " firm" : " tentative";
  if (event.version != 0) text += fmt::format(" version {}", event.version);
  print(event.router, text);
}

void Tracer::on_notice(const Notice& notice) const {
  if (wants(notice.router)) print(notice.router, fmt::format("{} {}", name_of(notice.kind), notice.detail));
}

// Faults bear on whatever is traced.
void Tracer::on_step(RouterIndex router, const Step& step) const {
  if (!active_ || !shard_.origin()) return;
  print(router, word_for(step));
}

}  // namespace tidemesh::lab

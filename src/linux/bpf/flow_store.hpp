#pragma once

#include <atomic>
#include <utility>

#include "core/host.hpp"
#include "linux/bpf/flows.hpp"
#include "linux/bpf/provider_gauge.hpp"

namespace tidemesh::bpf {

static_assert(Homecoming::kCallResumes == kCallResumes / 1ns && Homecoming::kCallPause == kCallPause / 1ns &&
              Homecoming::kCallProven == kCallProven / 1ns);

inline __u32 exit_code(std::optional<ExitId> exit) { return exit ? kExit | *exit % kExit : 0; }
inline std::optional<ExitId> exit_of(__u32 code) {
  return code != 0 ? std::optional(code % kExit) : std::nullopt;
}
inline Steering steering_of(const ExitChoice& choice) {
  return {{exit_code(choice.best[0]), exit_code(choice.best[1])},
          choice.wraps ? 1U : 0U,
          choice.holds ? 1U : 0U,
          exit_code(choice.last)};
}
inline void set_lots(Steering& steering, const ExitLots& lots) {
  static_assert(ExitLots::Family().size() == 1 << Steering::kLotBits);
  for (const int family : {0, 1}) {
    for (size_t lot = 0; const std::optional<ExitId> exit : lots.of.at(family))
      std::atomic_ref(steering.lots[family][lot++]) = exit_code(exit);
  }
}

inline ProviderTraffic take_traffic(ProviderGauge& gauge, uint64_t bytes) {
  ProviderTraffic traffic{bytes};
  for (__u8& served : gauge.served) traffic.phones += std::exchange(served, 0);
  if (const __u32 wait = std::atomic_ref(gauge.least_wait).exchange(0)) traffic.least_wait = 1us * wait;
  return traffic;
}

// Turns the core's flows into FlowSets and back, for the daemon and the simulator. Each keeps the sets in its
// own way, and also overrides choose_exits, phones_with_flows and forget_flows.
class FlowStore : public Forwarding {
 public:
  std::vector<Flow> flows(FlowSide side, Ipv4 address) final { return list(read_set(side, address)); }

  bool is_anothers(const Flow& let_out, Mac phone) const final {
    const __u32 marks = let_out.exit.value_or(0);
    const __u32 own = mark_of(sender_tag(phone.number()));
    return marks != 0 && phone != Mac{} && (marks & own) != own;
  }

  void bind_flows(Ipv4 address, std::span<const Flow> flows, bool complete) final {
    FlowSet set = read_set(FlowSide::hosted, address);
    const __u32 beat = FlowSet::beat_of(flow_clock());
    // The overflows come first, since they say which flows can give up their places.
    for (const Flow& flow : flows) {
      if (flow.overflow()) set.overflow[flow.fingerprint] = entry_of(flow, beat);
    }
    for (const Flow& flow : flows) {
      if (flow.overflow()) continue;
      FlowSet::Entry* place = set.find(beat, flow.fingerprint);
      const FlowSet::Entry entry = entry_of(flow, beat);
      const auto most = entry.counts(beat) ? FlowSet::Price::call : FlowSet::Price::closed;
      if (place == nullptr) place = set.make_room(beat, flow.fingerprint, most);
      if (place != nullptr) *place = entry;
    }
    set.incomplete = complete ? 0 : 1;
    if (!complete) set.homecoming = {};
    const bool needless = complete && set.homecoming.listens_until == 0 && list(set).empty();
    needless ? forget_flows(FlowSide::hosted, address) : write_set(address, set);
  }

 protected:
  // Zeros if there is none.
  virtual FlowSet read_set(FlowSide side, Ipv4 address) = 0;
  // Of a hosted phone. It always follows a read_set of the same.
  virtual void write_set(Ipv4 address, const FlowSet& set) = 0;
  // The time that packets are steered by.
  virtual __u64 flow_clock() const = 0;

  static constexpr auto kBeat =
      std::chrono::floor<Duration>(std::chrono::nanoseconds(1 << FlowSet::kBeatShift));

  static FlowSet::Entry entry_of(const Flow& flow, __u32 beat) {
    const auto idle = static_cast<__u32>(std::min<int64_t>(flow.idle / kBeat, FlowSet::kTcpLife + 1));
    const bool only_syn = flow.opening && flow.state == Flow::State::open;
    return {flow.fingerprint, exit_code(flow.exit), beat - idle,
            only_syn ? FlowSet::only_syn : static_cast<FlowSet::State>(flow.state), flow.closing};
  }

  std::vector<Flow> list(const FlowSet& set) const {
    const __u32 beat = FlowSet::beat_of(flow_clock());
    std::vector<Flow> flows;
    const auto add = [&](std::span<const FlowSet::Entry> entries) {
      for (const FlowSet::Entry& entry : entries) {
        if (!entry.lives(beat)) continue;
        flows.push_back({static_cast<uint32_t>(entry.fingerprint), exit_of(entry.exit),
                         entry.idle(beat) * kBeat, static_cast<Flow::State>(entry.plain_state()),
                         entry.closing != 0, entry.state == FlowSet::only_syn});
      }
    };
    for (const auto& row : set.rows) add(row);
    add(set.overflow);
    return flows;
  }
};

}  // namespace tidemesh::bpf

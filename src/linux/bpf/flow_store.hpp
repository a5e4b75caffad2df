#pragma once

#include <atomic>
#include <bit>
#include <utility>

#include "core/host.hpp"
#include "linux/bpf/few_flows.hpp"
#include "linux/bpf/flow_pages.hpp"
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
          exit_code(choice.last),
          choice.translates ? 1U : 0U};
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

// Of an IP packet, if it is TCP in IPv4 and has its ports.
inline std::optional<TcpEnds> ends_in(Bytes packet, bool to_phone) {
  Reader in(packet);
  const uint8_t start = in.u8();
  in.take(5);
  const bool later_fragment = in.u16() % (1 << 13) != 0;
  const bool tcp = in.u16() % 256 == 6;
  in.take(2);
  const Ipv4 source{in.u32()};
  const Ipv4 destination{in.u32()};
  if (start / 16 != 4 || start % 16 < 5 || later_fragment || !tcp) return std::nullopt;
  in.take(size_t{4} * (start % 16 - 5));
  const uint32_t ports = in.u32();
  if (!in.ok()) return std::nullopt;
  return to_phone ? TcpEnds{source, std::rotl(ports, 16)} : TcpEnds{destination, ports};
}

using EndsWords = std::array<__u64, ends_words>;

inline std::vector<__u64> words_of_ends(const Flow& flow) {
  if (flow.ends) return {ends_of(flow.ends->peer.value, flow.ends->ports)};
  if (!flow.ends6) return {};
  Reader peer(flow.ends6->peer.bytes);
  const __u64 subnet = peer.u64();
  const __u64 middle = peer.u32();
  return {ends_of(peer.u32(), flow.ends6->ports), subnet, middle, flow.ends6->interface};
}

inline void set_ends(Flow& flow, const EndsWords& words) {
  const auto peer = static_cast<uint32_t>(words[peer_and_ports] >> 32);
  const auto ports = static_cast<uint32_t>(words[peer_and_ports]);
  if (words[peer_and_ports] == 0 || fingerprint_of(!flow.v4(), 6, peer, ports) != flow.fingerprint) return;
  if (flow.v4()) {
    flow.ends = {{peer}, ports};
  } else if (words[peer_subnet] != 0) {
    const Buffer address = Writer().u64(words[peer_subnet]).u32(words[peer_middle]).u32(peer).take();
    flow.ends6 = {{Reader(address).array<16>()}, words[own_interface], ports};
  }
}

// Turns the core's flows into pages and back, for the daemon and the simulator. Each keeps the pages in its
// own way, and also overrides choose_exits, phones_with_flows and forget_flows.
class FlowStore : public virtual Forwarding {
 public:
  struct Page {
    // `read` is given each EndsWord and its page, and says whether there is one.
    template <typename Read>
    void read_ends(const Read& read) {
      for (__u32 word = 0; word < ends_words; ++word) {
        if (!read(word, ends.emplace_back()) && word <= peer_subnet) return ends.pop_back();
      }
    }

    FlowSet set;
    std::vector<PageEnds> ends{};  // by EndsWord, as far as any are needed
  };

  std::vector<Flow> flows(FlowSide side, Ipv4 address) final {
    return list(side == FlowSide::hosted ? hosted_pages(address) : let_out_page(address));
  }

  bool is_anothers(const Flow& let_out, Mac phone) const final {
    const __u32 marks = let_out.exit.value_or(0);
    const __u32 own = mark_of(sender_tag(phone.number()));
    return marks != 0 && phone != Mac{} && (marks & own) != own;
  }

  // By what this border has let out. It changes nothing, so any thread may ask.
  bool is_half_closed(Ipv4 address, uint32_t fingerprint) {
    FlowSet set{};
    if (FewFlows few{};
        !read(Shelf::let_out, address.value, &set) && read(Shelf::few_let_out, address.value, &few))
      few.add_to(set);
    const FlowSet::Entry* entry = set.find(FlowSet::beat_of(flow_clock()), fingerprint);
    return entry != nullptr && entry->half_closed() != 0;
  }

  void bind_flows(Ipv4 address, std::span<const Flow> flows, bool complete) final {
    // Packets change a word about once a second. If there is no room for a page, its flows go unrecorded.
    constexpr int kMostTries = 4;
    for (int tries = 0; tries < kMostTries; ++tries) {
      std::vector<Page> before = hosted_pages(address);
      std::vector<Page> after = before.empty() ? std::vector<Page>(1) : before;
      const __u32 beat = FlowSet::beat_of(flow_clock());
      for (const Flow& flow : flows) bind(after, flow, beat);
      after.front().set.incomplete = complete ? 0 : 1;
      if (!complete) after.front().set.homecoming = {};
      before.resize(after.size());
      if (edit(edits_between(address, before, after))) return;
    }
  }

  bool has_greeted(Ipv4 address) final {
    FlowSet first{};
    return read(Shelf::hosted, address.value, &first) && first.homecoming.listens_until != 0;
  }

 protected:
  // False if there is no such page.
  virtual bool read(Shelf shelf, PageKey key, void* page) = 0;
  // Makes them in order, and adds any page that is missing. False if it has stopped at one that failed.
  virtual bool edit(std::span<const Edit> edits) = 0;
  // The time that packets are steered by.
  virtual __u64 flow_clock() const = 0;

  std::vector<Flow> list(const std::vector<Page>& pages) const {
    const __u32 beat = FlowSet::beat_of(flow_clock());
    std::vector<Flow> flows;
    const auto add = [&](const FlowSet::Entry& entry, std::span<const PageEnds> ends, __u32 row, __u32 way) {
      if (!entry.lives(beat)) return;
      EndsWords words{};
      for (size_t word = 0; word < ends.size(); ++word) words.at(word) = ends[word].rows[row][way];
      set_ends(flows.emplace_back(flow_of(entry, beat)), words);
    };
    for (const Page& page : pages) {
      for (__u32 row = 0; row < FlowSet::kRows; ++row) {
        for (__u32 way = 0; way < FlowSet::kWays; ++way) add(page.set.rows[row][way], page.ends, row, way);
      }
      for (const FlowSet::Entry& rest : page.set.overflow) add(rest, {}, 0, 0);
    }
    return flows;
  }

 private:
  static constexpr auto kBeat =
      std::chrono::floor<Duration>(std::chrono::nanoseconds(1 << FlowSet::kBeatShift));
  static constexpr __u32 kEntries = offsetof(FlowSet, incomplete) / sizeof(__u64);

  template <typename Any>
  static auto words_of(const Any& page) {
    return std::bit_cast<std::array<__u64, sizeof page / sizeof(__u64)>>(page);
  }

  static FlowSet::Entry entry_of(const Flow& flow, __u32 beat) {
    const auto idle = static_cast<__u32>(std::min<int64_t>(flow.idle / kBeat, FlowSet::kTcpLife + 1));
    const bool in_between = (flow.opening || flow.half_closed) && flow.state == Flow::State::open;
    const bool may_leave = flow.opening && !flow.tcp() && flow.state == Flow::State::waiting;
    FlowSet::Entry entry{flow.fingerprint, exit_code(flow.exit), beat - idle,
                         in_between ? FlowSet::in_between : static_cast<FlowSet::State>(flow.state),
                         in_between ? flow.half_closed : flow.closing || may_leave};
    entry.used -= entry.half_closed() & (entry.used ^ (flow.closed_by_peer ? 1 : 0));
    return entry.lives(beat) ? entry : FlowSet::Entry{};
  }

  static Flow flow_of(const FlowSet::Entry& entry, __u32 beat) {
    Flow flow{static_cast<uint32_t>(entry.fingerprint), exit_of(entry.exit), entry.idle(beat) * kBeat,
              static_cast<Flow::State>(entry.plain_state())};
    const bool in_between = entry.state == FlowSet::in_between;
    flow.closing = entry.closing != 0 && !in_between && flow.tcp();
    flow.half_closed = entry.half_closed() != 0;
    flow.closed_by_peer = flow.half_closed && entry.used % 2 != 0;
    flow.opening = (in_between || entry.closing != 0) && !flow.half_closed && !flow.closing;
    return flow;
  }

  static void bind(std::vector<Page>& pages, const Flow& flow, __u32 beat) {
    using enum FlowSet::Price;
    FlowSet::Entry entry = entry_of(flow, beat);
    if (flow.overflow()) {
      pages.front().set.overflow[flow.fingerprint] = entry;
      return;
    }
    const Spot spot = best_spot([&](__u32 page) {
      return page < pages.size() ? pages[page].set.offer_for(beat, flow.fingerprint)
                                 : FlowSet::offer_at(new_page);
    });
    if (!spot.is_own() && !entry.lives(beat)) return;
    if (flow.tcp() && !entry.counts(beat) && spot.offer() >= FlowSet::offer_at(new_page)) return;
    if (!spot.exists()) {
      FlowSet::Entry& rest = pages.front().set.overflow[flow.kind()];
      if (!rest.counts(beat)) rest = entry_of({flow.kind(), flow.exit, flow.idle, flow.state}, beat);
      return;
    }
    Page& page = spot.page() < pages.size() ? pages[spot.page()] : pages.emplace_back();
    FlowSet::Entry& place = page.set.place_at(flow.fingerprint, spot.offer());
    if (!spot.is_own()) {
      if (flow.tcp() && place.counts(beat) && place.idle(beat) < entry.idle(beat)) return;
      pages.front().set.take(&place, entry, beat);
    }
    place = entry;
    const std::vector<__u64> words = words_of_ends(flow);
    if (page.ends.size() < words.size()) page.ends.resize(words.size());
    for (size_t word = 0; word < words.size(); ++word)
      page.ends[word].at(flow.fingerprint, spot.offer()) = words[word];
  }

  static std::vector<Edit> edits_between(Ipv4 address, const std::vector<Page>& before,
                                         const std::vector<Page>& after) {
    std::vector<Edit> edits;
    const auto compare = [&](Shelf shelf, __u32 page, const auto& old, const auto& wanted) {
      for (__u32 word = 0; word < old.size(); ++word) {
        if (old[word] != wanted[word])
          edits.push_back({page_key(address.value, page), shelf, word, old[word], wanted[word]});
      }
    };
    for (__u32 page = 0; page < after.size(); ++page) {
      compare(Shelf::hosted, page, words_of(before[page].set), words_of(after[page].set));
      for (__u32 word = 0; word < after[page].ends.size(); ++word) {
        const PageEnds old = word < before[page].ends.size() ? before[page].ends[word] : PageEnds{};
        compare(Shelf::ends, page_of_ends(page, word), words_of(old), words_of(after[page].ends[word]));
      }
    }
    // A set is called complete only once all its flows are in.
    std::stable_partition(edits.begin(), edits.end(), [](const Edit& each) { return each.word < kEntries; });
    return edits;
  }

  // An entry that stayed would come alive again when the beats wrap.
  template <typename Set>
  bool read_and_tidy(Shelf shelf, PageKey key, Set& set) {
    if (!read(shelf, key, &set)) return false;
    const __u32 beat = FlowSet::beat_of(flow_clock());
    auto words = words_of(set);
    std::vector<Edit> edits;
    for (__u32 word = 0; word < std::min<size_t>(words.size(), kEntries); ++word) {
      if (words[word] != 0 && std::bit_cast<FlowSet::Entry>(words[word]).idle(beat) > FlowSet::kTcpLife)
        edits.push_back({key, shelf, word, std::exchange(words[word], 0), 0});
    }
    if (!edits.empty() && edit(edits)) set = std::bit_cast<Set>(words);
    return true;
  }

  std::vector<Page> hosted_pages(Ipv4 address) {
    std::vector<Page> pages;
    for (Page page{}; pages.size() < kPages; page = {}) {
      const PageKey key = page_key(address.value, pages.size());
      if (!read_and_tidy(Shelf::hosted, key, page.set)) break;
      page.read_ends([&](__u32 word, PageEnds& ends) {
        return read(Shelf::ends, page_key(address.value, page_of_ends(pages.size(), word)), &ends);
      });
      pages.push_back(std::move(page));
    }
    return pages;
  }

  std::vector<Page> let_out_page(Ipv4 address) {
    FlowSet set{};
    FewFlows few{};
    const bool whole = read_and_tidy(Shelf::let_out, address.value, set);
    // Also if there is a whole set, which the programs may only just have made.
    if (!read_and_tidy(Shelf::few_let_out, address.value, few) && !whole) return {};
    few.add_to(set);
    return {{set}};
  }
};

}  // namespace tidemesh::bpf

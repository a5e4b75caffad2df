#pragma once

#include <cstring>
#include <map>

#include "linux/bpf/flow_store.hpp"
#include "linux/bpf/let_out.hpp"

namespace tidemesh::lab {

// The BPF programs' maps of flows, and what those programs do with them.
class FlowMaps : public bpf::FlowStore {
 public:
  std::vector<Ipv4> phones_with_flows(FlowSide side) override {
    std::vector<Ipv4> addresses;
    for (const auto& [key, set] : side == FlowSide::hosted ? hosted_ : let_out_) {
      if (key == bpf::page_key(key, 0)) addresses.push_back({static_cast<uint32_t>(key)});
    }
    return addresses;
  }

  void forget_flows(FlowSide side, Ipv4 address) override {
    if (side == FlowSide::let_out) let_out_.erase(address.value);
    for (uint32_t page = 0; side == FlowSide::hosted && page < bpf::kPages; ++page) {
      hosted_.erase(bpf::page_key(address.value, page));
      for (uint32_t word = 0; word < bpf::ends_words; ++word)
        ends_.erase(bpf::page_key(address.value, bpf::page_of_ends(page, word)));
    }
  }

  bpf::Course steer_flow(Ipv4 phone, uint32_t fingerprint, bpf::Role role, const bpf::Steering& steering,
                         const TcpEnds& ends = {}) {
    const bpf::Spot spot = spot_for(phone, fingerprint);
    const bpf::Course course = hosted_[phone.value].steer(
        spot.exists() ? &place_at(phone, fingerprint, spot) : nullptr, spot.page() != 0, flow_clock(),
        fingerprint, role, steering, true, phone.value);
    if (spot.keeps_ends(fingerprint, course))
      ends_[bpf::page_key(phone.value, spot.page())].at(fingerprint, spot.offer()) =
          bpf::ends_of(ends.peer.value, ends.ports);
    return course;
  }

  void date_hosted_flow(Ipv4 phone, uint32_t fingerprint, bpf::Role role, const bpf::Steering& steering) {
    const bpf::Spot spot = spot_for(phone, fingerprint);
    if (!spot.is_own()) return;
    bpf::FlowSet::Entry& entry = place_at(phone, fingerprint, spot);
    entry = entry.after_answer(beat(), role, steering.last);
  }

  void note_greeting(Ipv4 phone) { hosted_[phone.value].homecoming.hear(flow_clock()); }
  void note_association(Ipv4 phone) { hosted_[phone.value].homecoming.prove_absence(); }

  bpf::Passage let_flow_out(Ipv4 phone, const bpf::Leaving& packet) {
    bpf::FlowSet& set = let_out_[phone.value];
    return bpf::let_out(set, set.offer_for(beat(), packet.fingerprint), beat(), packet);
  }

  void let_flow_in(Ipv4 phone, uint32_t fingerprint, bpf::Role role) {
    const auto set = let_out_.find(phone.value);
    if (set == let_out_.end()) return;
    if (bpf::FlowSet::Entry* entry = set->second.find(beat(), fingerprint)) bpf::let_in(*entry, beat(), role);
  }

 protected:
  bool read(bpf::Shelf shelf, bpf::PageKey key, void* page) override {
    const auto copy_from = [&](const auto& pages) {
      const auto found = pages.find(key);
      if (found != pages.end()) std::memcpy(page, &found->second, sizeof found->second);
      return found != pages.end();
    };
    if (shelf == bpf::Shelf::ends) return copy_from(ends_);
    return shelf != bpf::Shelf::few_let_out && copy_from(sets(shelf));
  }

  bool edit(std::span<const bpf::Edit> edits) override {
    return std::ranges::all_of(edits, [&](const bpf::Edit& each) {
      void* page =
          each.shelf == bpf::Shelf::ends ? static_cast<void*>(&ends_[each.key]) : &sets(each.shelf)[each.key];
      void* word = static_cast<uint8_t*>(page) + each.word * sizeof each.before;
      if (std::memcmp(word, &each.before, sizeof each.before) != 0) return false;
      std::memcpy(word, &each.after, sizeof each.after);
      return true;
    });
  }

  void forget_all_flows() {
    hosted_.clear();
    ends_.clear();
    let_out_.clear();
  }

 private:
  using Sets = std::map<bpf::PageKey, bpf::FlowSet>;

  uint32_t beat() const { return bpf::FlowSet::beat_of(flow_clock()); }
  Sets& sets(bpf::Shelf shelf) { return shelf == bpf::Shelf::hosted ? hosted_ : let_out_; }

  bpf::Spot spot_for(Ipv4 phone, uint32_t fingerprint) {
    return bpf::best_spot([&](uint32_t page) {
      const auto found = hosted_.find(bpf::page_key(phone.value, page));
      return found != hosted_.end() ? found->second.offer_for(beat(), fingerprint)
                                    : bpf::FlowSet::offer_at(bpf::FlowSet::Price::new_page);
    });
  }

  bpf::FlowSet::Entry& place_at(Ipv4 phone, uint32_t fingerprint, bpf::Spot spot) {
    return hosted_[bpf::page_key(phone.value, spot.page())].place_at(fingerprint, spot.offer());
  }

  Sets hosted_;
  std::map<bpf::PageKey, bpf::PageEnds> ends_;
  Sets let_out_;
};

}  // namespace tidemesh::lab

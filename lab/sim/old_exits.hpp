#pragma once

#include <cstring>

#include "base/random.hpp"
#include "linux/bpf/checks.hpp"
#include "linux/bpf/flow_store.hpp"
#include "linux/bpf/hub_frames.hpp"
#include "linux/bpf/let_out.hpp"
#include "sim/connection_tracking.hpp"
#include "sim/programs.hpp"

namespace tidemesh::lab {

// The simulator's part of os::KernelFlows and os::Guesses. Where those copy the last daemon's flows, this
// shares its maps. It prods nobody.
class OldExits : public bpf::FlowStore {
 public:
  OldExits(Programs& programs, os::Maps& maps, ConnectionTracking& tracking)
      : programs_(programs), maps_(maps), tracking_(tracking) {
    find_shelves();
  }

  void share_flows_with(OldExits& last) {
    for (const char* name : kKept) programs_.map(name) = last.programs_.map(name);
    find_shelves();
  }

  void choose_exits(const ExitChoice& choice) final {
    bpf::set_lots(maps_.tables().steering = bpf::steering_of(choice), lots_);
  }
  void spread_exits(const ExitLots& lots) final { bpf::set_lots(maps_.tables().steering, lots_ = lots); }
  uint32_t connections_opened() final { return maps_.tables().connections_opened; }
  ProviderTraffic take_provider_traffic() final {
    const uint64_t before = std::exchange(bytes_taken_, maps_.tables().bytes_in);
    return bpf::take_traffic(maps_.tables().provider, bytes_taken_ - before);
  }

  std::vector<Ipv4> phones_with_flows(FlowSide side) final {
    std::set<Ipv4> owners;
    for (const bpf::Shelf each : {bpf::Shelf::hosted, bpf::Shelf::let_out, bpf::Shelf::few_let_out}) {
      if ((each == bpf::Shelf::hosted) != (side == FlowSide::hosted)) continue;
      bpf::PageKey key = 0;
      for (const void* last = nullptr; shelf(each).next_key(last, &key); last = &key) {
        if (key == bpf::page_key(key, 0)) owners.insert({static_cast<uint32_t>(key)});
      }
    }
    return {owners.begin(), owners.end()};
  }

  void forget_flows(FlowSide side, Ipv4 address) final {
    const auto erase = [&](bpf::Shelf from, uint32_t pages) {
      for (uint32_t page = 0; page < pages; ++page) {
        const bpf::PageKey key = bpf::page_key(address.value, page);
        shelf(from).erase(&key);
      }
    };
    const bool hosted = side == FlowSide::hosted;
    erase(hosted ? bpf::Shelf::hosted : bpf::Shelf::let_out, hosted ? bpf::kPages : 1);
    erase(hosted ? bpf::Shelf::ends : bpf::Shelf::few_let_out, hosted ? bpf::kPages * bpf::ends_words : 1);
  }

  std::optional<NatState> tracking(const TcpConnection& connection) final {
    using Tcp = ConnectionTracking::Tcp;
    const auto [peer, ports] = connection.ends;
    const auto* entry = tracking_.find(
        maps_.now(), {Prefix::of(connection.phone, 32), Prefix::of(peer, 32),
                      static_cast<uint16_t>(ports >> 16), static_cast<uint16_t>(ports), Protocol::tcp});
    if (entry == nullptr || !entry->answered || entry->state >= Tcp::time_wait) return NatState::none;
    return entry->state == Tcp::syn_received ? NatState::half_open : NatState::open;
  }

  // Gives each TCP connection of a hosted phone another of these exits.
  void mislead(std::span<const ExitId> exits, Random& random) {
    if (maps_.tables().steering.wraps == 0) return;
    for (const Ipv4 address : phones_with_flows(FlowSide::hosted)) {
      std::vector<Flow> hints = flows(FlowSide::hosted, address);
      std::erase_if(hints, [](const Flow& flow) {
        return !flow.tcp() || !flow.v4() || flow.state != Flow::State::open;
      });
      for (Flow& hint : hints) hint.exit = exits[random.below(exits.size())];
      bpf::FlowSet first{};
      read(bpf::Shelf::hosted, address.value, &first);
      bind_flows(address, hints, first.incomplete == 0);
    }
  }

  // Whether the programs have let the firewall reset a segment that the NAT does not know, or finds invalid.
  static bool may_reset(const Packet& packet, bool invalid) {
    const uint32_t mark = packet.from.number() >> 16;
    return mark == bpf::kAstray || (mark == bpf::kMayReset && !invalid);
  }

  // Of a frame from the hub.
  static UnsurePacket guess_in(Bytes copy, Time arrived) {
    bpf::HubHeader header{};
    std::memcpy(&header, copy.data(), sizeof header);
    const bool refusal = (header.exit & bpf::HubHeader::kRefusal) != 0;
    return {{header.owner},
            header.fingerprint,
            bpf::exit_of(header.exit),
            copy,
            arrived,
            bpf::ends_in(copy.subspan(kEthernetHeader), refusal),
            refusal};
  }

  // For the hub.
  static Buffer frame_of_guess(Bytes copy) {
    const Bytes packet = copy.subspan(kEthernetHeader);
    return Writer().zeros(kEthernetHeader - 2).u16(packet[0] >> 4 == 6 ? 0x86dd : 0x0800).put(packet).take();
  }

 private:
  // The first four by bpf::Shelf.
  static constexpr std::array kKept{"hosted_flows", "tcp_ends", "let_out_flows", "few_let_out", "gates"};

  void find_shelves() {
    for (size_t each = 0; each < shelves_.size(); ++each)
      shelves_.at(each) = programs_.map(kKept.at(each)).get();
  }
  ModelMap& shelf(bpf::Shelf which) { return *shelves_.at(static_cast<size_t>(which)); }

  bool read(bpf::Shelf which, bpf::PageKey key, void* page) final { return shelf(which).read(&key, page); }

  bool edit(std::span<const bpf::Edit> edits) final {
    static constexpr bpf::FlowSet kEmpty{};
    return std::ranges::all_of(edits, [&](const bpf::Edit& each) {
      shelf(each.shelf).put(&each.key, &kEmpty, BPF_NOEXIST);
      auto* words = static_cast<__u64*>(shelf(each.shelf).look_up(&each.key));
      if (words == nullptr || words[each.word] != each.before) return false;
      words[each.word] = each.after;
      return true;
    });
  }

  __u64 flow_clock() const final { return maps_.now().time_since_epoch() / kCoarseTick * kCoarseTick / 1ns; }

  Programs& programs_;
  os::Maps& maps_;
  ConnectionTracking& tracking_;
  std::array<ModelMap*, 4> shelves_{};
  ExitLots lots_;
  uint64_t bytes_taken_ = 0;
};

}  // namespace tidemesh::lab

// Input: a byte of choices, and a packet from a neighbour. The kernel's verifier keeps the program within its
// memory, so this looks at what becomes of the packet.
#include <linux/bpf.h>

#include <cassert>
#include <cstring>
#include <tuple>

#include "base/bytes.hpp"

// Being constrained, this is chosen over the program's own, which calls the kernel.
template <int Id, typename Result = long, typename... Arguments>
requires(Id > 0) static Result helper(Arguments... arguments);

#include "linux/bpf/detours.hpp"

namespace {

using tidemesh::Buffer;
using tidemesh::Bytes;

constexpr uint32_t kWayIn = 1;
constexpr uint32_t kWayOut = 2;

struct Frame : __sk_buff {
  Buffer bytes;
  uint32_t sent_to = 0;

  bool resize_at(size_t offset, int growth) {
    if (offset + std::max(0, -growth) > bytes.size()) return false;
    if (growth > 0) bytes.insert(bytes.begin() + offset, growth, 0);
    if (growth < 0) bytes.erase(bytes.begin() + offset, bytes.begin() + offset - growth);
    len = bytes.size();
    return true;
  }
} frame;
size_t header_end;

// In one's complement, whose two zeros are taken for one.
uint32_t folded_sum(Bytes bytes, uint64_t sum = 0) {
  for (size_t at = 0; at < bytes.size(); at += 2) {
    uint16_t word = 0;
    std::memcpy(&word, &bytes[at], sizeof word);
    sum += word;
  }
  return sum % 0xffff;
}

void expect_only_the_detour_changed(Bytes before, Bytes after, bool v6) {
  const size_t header = v6 ? sizeof(ipv6hdr) : sizeof(iphdr);
  const Bytes option = before.subspan(header, kDetourBytes);
  const Bytes hops = option.last(sizeof(HopList));
  const bool ended = hops[0] == 0;
  const size_t removed = ended ? kDetourBytes : 0;
  assert(frame.sent_to == (ended ? kWayIn : kWayOut));
  assert(std::ranges::equal(before.subspan(header + kDetourBytes),
                            after.subspan(header + kDetourBytes - removed)));
  const size_t ttl = v6 ? offsetof(ipv6hdr, hop_limit) : offsetof(iphdr, ttl);
  const size_t addresses = v6 ? 32 : 8;
  assert(before[ttl] == after[ttl]);
  assert(std::ranges::equal(before.first(header).last(addresses), after.first(header).last(addresses)));
  if (ended) {
    assert(tidemesh::Reader(option.subspan(4)).u32() == tables.outbound);
    assert(tidemesh::Reader(after.subspan(v6 ? 4 : 2)).u16() == after.size() - (v6 ? header : 0));
  } else {
    // Each hop shortens the list, so no packet goes round for ever.
    const Bytes left = after.subspan(header, kDetourBytes).last(hops.size());
    assert(std::ranges::equal(hops.subspan(1), left.first(left.size() - 1)) && left.back() == 0);
  }
  const size_t stated = before[0] % 16 * size_t{4};
  if (!v6 && stated >= header + kDetourBytes && stated <= before.size())
    assert(folded_sum(before.first(stated)) == folded_sum(after.first(stated - removed)));
}

}  // namespace

template <int Id, typename Result, typename... Arguments>
requires(Id > 0) static Result helper(Arguments... arguments) {
  [[maybe_unused]] const std::tuple all(arguments...);
  if constexpr (Id == BPF_FUNC_skb_load_bytes || Id == BPF_FUNC_skb_store_bytes) {
    if (get<1>(all) + get<3>(all) > frame.len) return -1;
    uint8_t* place = frame.bytes.data() + get<1>(all);
    if constexpr (Id == BPF_FUNC_skb_load_bytes) std::memcpy(get<2>(all), place, get<3>(all));
    if constexpr (Id == BPF_FUNC_skb_store_bytes) std::memcpy(place, get<2>(all), get<3>(all));
  } else if constexpr (Id == BPF_FUNC_skb_adjust_room || Id == BPF_FUNC_skb_change_head) {
    if (!frame.resize_at(Id == BPF_FUNC_skb_adjust_room ? header_end : 0, get<1>(all))) return -1;
  } else if constexpr (Id == BPF_FUNC_csum_diff) {
    return folded_sum({reinterpret_cast<const uint8_t*>(get<2>(all)), get<3>(all)}, get<4>(all));
  } else if constexpr (Id == BPF_FUNC_l3_csum_replace) {
    uint16_t field = 0;
    if (!load(&frame, get<1>(all), field)) return -1;
    field = ~folded_sum({}, 0xffffU - field + get<3>(all));
    store(&frame, get<1>(all), field);
  } else if constexpr (Id == BPF_FUNC_redirect) {
    frame.sent_to = get<0>(all);
  }
  return {};
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const bool v6 = (data[0] & 1) != 0;
  const bool ethernet = (data[0] & 2) != 0;
  const Bytes before(data + 1, size - 1);
  // Only links with odd numbers lead anywhere.
  tables.hops[1].interface = kWayOut;
  for (size_t link = 0; link < kHops; ++link) tables.link_hops[link] = link % 2;

  const int offset = ethernet ? ETH_HLEN : 0;
  frame = {};
  frame.ifindex = kWayIn;
  frame.protocol = swapped<uint16_t>(v6 ? ETH_P_IPV6 : ETH_P_IP);
  frame.bytes.assign(before.begin(), before.end());
  frame.resize_at(0, offset);
  header_end = offset + (v6 ? sizeof(ipv6hdr) : sizeof(iphdr));
  Packet packet{};
  if (!packet.read(&frame, offset) || !packet.detoured()) return 0;
  follow_detour(&frame, packet, ethernet);
  if (frame.sent_to != 0)
    expect_only_the_detour_changed(
        before, Bytes(frame.bytes).subspan(frame.sent_to == kWayIn ? offset : ETH_HLEN), v6);
  return 0;
}

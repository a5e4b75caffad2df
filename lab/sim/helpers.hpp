#pragma once

#include <linux/if_ether.h>
#include <linux/pkt_cls.h>

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "sim/frame.hpp"
#include "sim/model_maps.hpp"

// The kernel's helpers for BPF programs, as Linux has them for a tc filter on an Ethernet interface with no
// offloads. Each is a call() with its number, so a program that needs another does not compile.
namespace tidemesh::lab::helpers {

// A program at work.
struct Run {
  const std::shared_ptr<ModelMap>* maps = nullptr;
  bpf::Tables* tables = nullptr;
  bool border = false;
  uint64_t now = 0;
  Frame* frame = nullptr;
  std::vector<Frame>* clones = nullptr;
  ModelRing* ring = nullptr;
  ModelMap::Retired retired{};
};
inline thread_local constinit Run* running = nullptr;

// What a program has in place of a map.
struct MapNumber {
  size_t number;
};

template <int Number>
struct Id {};

inline Frame& whole(__sk_buff* frame) { return *static_cast<Frame*>(frame); }
inline ModelMap& map_of(void* map) { return *running->maps[static_cast<MapNumber*>(map)->number]; }
inline bool holds(const __sk_buff* frame, uint64_t offset, uint64_t size) {
  return offset + size <= frame->len;
}
inline bool is_ipv6(const __sk_buff* frame) {
  return frame->protocol == boost::endian::native_to_big<uint16_t>(ETH_P_IPV6);
}

inline void* call(Id<BPF_FUNC_map_lookup_elem>, void* map, const void* key) {
  return map_of(map).look_up(key);
}

inline long call(Id<BPF_FUNC_map_update_elem>, void* map, const void* key, const void* value,
                 uint64_t flags) {
  return map_of(map).update(key, value, flags, running->retired);
}

inline long call(Id<BPF_FUNC_map_delete_elem>, void* map, const void* key) {
  return map_of(map).remove(key, running->retired);
}

inline long call(Id<BPF_FUNC_ringbuf_output>, void* /*ring*/, const void* record, uint64_t size,
                 uint64_t /*flags*/) {
  return running->ring->add({static_cast<const uint8_t*>(record), size}) ? 0 : -EAGAIN;
}

inline uint64_t call(Id<BPF_FUNC_ktime_get_ns>) { return running->now; }

inline uint64_t call(Id<BPF_FUNC_ktime_get_coarse_ns>) {
  constexpr uint64_t kTick = kCoarseTick / 1ns;
  return running->now / kTick * kTick;
}

inline long call(Id<BPF_FUNC_skb_load_bytes>, __sk_buff* frame, uint32_t offset, void* to, uint32_t size) {
  if (!holds(frame, offset, size)) {
    std::memset(to, 0, size);
    return -EFAULT;
  }
  std::memcpy(to, whole(frame).bytes.data() + offset, size);
  return 0;
}

inline long call(Id<BPF_FUNC_skb_load_bytes_relative>, __sk_buff* frame, uint32_t offset, void* to,
                 uint32_t size, uint32_t start) {
  return call(Id<BPF_FUNC_skb_load_bytes>{}, frame, offset + (start == BPF_HDR_START_NET ? ETH_HLEN : 0), to,
              size);
}

inline long call(Id<BPF_FUNC_skb_store_bytes>, __sk_buff* frame, uint32_t offset, const void* from,
                 uint32_t size, uint64_t /*flags*/) {
  if (!holds(frame, offset, size)) return -EFAULT;
  std::memcpy(whole(frame).bytes.data() + offset, from, size);
  return 0;
}

inline uint16_t folded(uint64_t sum) {
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

inline int64_t call(Id<BPF_FUNC_csum_diff>, const void* from, uint32_t from_size, const void* to,
                    uint32_t to_size, uint32_t seed) {
  if ((from_size | to_size) % 4 != 0) return -EINVAL;
  const auto word = [](const void* words, uint32_t at) {
    uint32_t value = 0;
    std::memcpy(&value, static_cast<const uint8_t*>(words) + at, sizeof value);
    return value;
  };
  uint64_t sum = seed;
  for (uint32_t at = 0; at < from_size; at += 4) sum += ~word(from, at);
  for (uint32_t at = 0; at < to_size; at += 4) sum += word(to, at);
  while (sum > UINT32_MAX) sum = (sum & UINT32_MAX) + (sum >> 32);
  return static_cast<int64_t>(sum);
}

// The programs write a null `from` as a number.
inline int64_t call(Id<BPF_FUNC_csum_diff> id, __u64 /*from*/, uint32_t /*from_size*/, const void* to,
                    uint32_t to_size, uint32_t seed) {
  return call(id, nullptr, 0, to, to_size, seed);
}

// RFC 1624. With no size, `to` is a difference.
inline long call(Id<BPF_FUNC_l4_csum_replace>, __sk_buff* frame, uint32_t offset, uint64_t from, uint64_t to,
                 uint64_t flags) {
  const uint64_t size = flags & BPF_F_HDR_FIELD_MASK;
  if ((size != 0 || from != 0) && size != 2 && size != 4) return -EINVAL;
  uint16_t field = 0;
  if (offset % 2 != 0 || call(Id<BPF_FUNC_skb_load_bytes>{}, frame, offset, &field, sizeof field) != 0)
    return -EFAULT;
  const bool optional = (flags & BPF_F_MARK_MANGLED_0) != 0;
  if (optional && field == 0) return 0;
  const uint64_t mask = size == 2 ? UINT16_MAX : UINT32_MAX;
  field = ~folded((field ^ 0xffffU) + (size != 0 ? ~from & mask : 0) + (to & mask));
  if (optional && field == 0) field = 0xffff;
  return call(Id<BPF_FUNC_skb_store_bytes>{}, frame, offset, &field, sizeof field, 0);
}

inline long call(Id<BPF_FUNC_l3_csum_replace>, __sk_buff* frame, uint32_t offset, uint64_t from, uint64_t to,
                 uint64_t size) {
  return call(Id<BPF_FUNC_l4_csum_replace>{}, frame, offset, from, to, size);
}

inline long call(Id<BPF_FUNC_skb_ecn_set_ce>, __sk_buff* frame) {
  uint8_t* start = &whole(frame).bytes.at(ETH_HLEN);
  const uint8_t both_bits = is_ipv6(frame) ? 0x30 : 0x03;
  if ((start[1] & both_bits) == 0) return 0;
  uint16_t before = 0;
  uint16_t after = 0;
  std::memcpy(&before, start, sizeof before);
  start[1] |= both_bits;
  std::memcpy(&after, start, sizeof after);
  if (!is_ipv6(frame))
    call(Id<BPF_FUNC_l3_csum_replace>{}, frame, ETH_HLEN + 10, before, after, sizeof after);
  return 1;
}

// Adds zeros, or takes bytes away.
inline long resize_at(__sk_buff* frame, size_t offset, int64_t growth) {
  constexpr int64_t kLongestFrame = 16000;
  Buffer& bytes = whole(frame).bytes;
  if (!holds(frame, offset, std::max<int64_t>(-growth, 0)) || frame->len + growth > kLongestFrame)
    return -EINVAL;
  const auto at = bytes.begin() + offset;
  growth > 0 ? bytes.insert(at, growth, 0) : bytes.erase(at, at - growth);
  frame->len = bytes.size();
  return 0;
}

inline long call(Id<BPF_FUNC_skb_adjust_room>, __sk_buff* frame, int32_t growth, uint32_t mode,
                 uint64_t /*flags*/) {
  constexpr int32_t kMostAtOnce = 0xfff;
  const int64_t headers = ETH_HLEN + (is_ipv6(frame) ? 40 : 20);
  if (std::abs(growth) > kMostAtOnce || int64_t{frame->len} + growth < headers) return -EINVAL;
  return resize_at(frame, mode == BPF_ADJ_ROOM_NET ? headers : ETH_HLEN, growth);
}

// Only from IPv4 to IPv6.
inline long call(Id<BPF_FUNC_skb_change_proto>, __sk_buff* frame, uint64_t protocol, uint64_t /*flags*/) {
  frame->protocol = protocol;
  return resize_at(frame, ETH_HLEN, 20);
}

inline long call(Id<BPF_FUNC_skb_change_head>, __sk_buff* frame, uint32_t growth, uint64_t /*flags*/) {
  return resize_at(frame, 0, growth);
}

inline long call(Id<BPF_FUNC_skb_change_tail>, __sk_buff* frame, uint32_t length, uint64_t /*flags*/) {
  return length < ETH_HLEN ? -EINVAL
                           : resize_at(frame, std::min(length, frame->len), int64_t{length} - frame->len);
}

inline long call(Id<BPF_FUNC_skb_change_type>, __sk_buff* frame, uint32_t type) {
  frame->pkt_type = type;
  return 0;
}

inline long call(Id<BPF_FUNC_skb_pull_data>, __sk_buff* /*frame*/, uint32_t /*size*/) { return 0; }
inline long call(Id<BPF_FUNC_skb_vlan_push>, __sk_buff* /*frame*/, uint64_t /*type*/, uint64_t /*tag*/) {
  return 0;
}
inline long call(Id<BPF_FUNC_skb_vlan_pop>, __sk_buff* /*frame*/) { return 0; }

inline long call(Id<BPF_FUNC_redirect>, uint32_t interface, uint64_t flags) {
  running->frame->target = {interface, flags == BPF_F_INGRESS};
  return TC_ACT_REDIRECT;
}

inline long call(Id<BPF_FUNC_clone_redirect>, __sk_buff* frame, uint32_t interface, uint64_t flags) {
  running->clones->emplace_back(whole(frame)).target = {interface, flags == BPF_F_INGRESS};
  return 0;
}

// It is only for tunnels.
inline long call(Id<BPF_FUNC_redirect_neigh>, uint32_t /*interface*/, uint64_t /*next_hop*/,
                 uint64_t /*size*/, uint64_t /*flags*/) {
  throw std::logic_error("a simulated router has no tunnel");
}

inline long call(Id<BPF_FUNC_check_mtu>, __sk_buff* /*frame*/, uint32_t interface, uint32_t* mtu,
                 int32_t /*growth*/, uint64_t /*flags*/) {
  if (interface < kRadioIndex || interface > kHubIndex) return -ENODEV;
  *mtu = kMtu;
  return 0;
}

// A border has a default route by its wire, and the pool's by the hub.
inline long call(Id<BPF_FUNC_fib_lookup>, __sk_buff* frame, bpf_fib_lookup* route, int /*size*/,
                 uint64_t /*flags*/) {
  const bpf::Tables& tables = *running->tables;
  const auto* to = reinterpret_cast<const uint8_t*>(route->ipv6_dst);
  const uint64_t index = is_ipv6(frame) ? boost::endian::load_big_u64(to) - tables.pool6
                                        : boost::endian::load_big_u32(to) - tables.pool;
  if (index >= tables.size && !running->border) return BPF_FIB_LKUP_RET_NOT_FWDED;
  route->ifindex = index < tables.size ? kHubIndex : kWireIndex;
  return BPF_FIB_LKUP_RET_SUCCESS;
}

// A simulated router runs no service.
inline void* call(Id<BPF_FUNC_sk_lookup_udp>, __sk_buff* /*frame*/, bpf_sock_tuple* /*ends*/,
                  uint32_t /*size*/, uint64_t /*namespace*/, uint64_t /*flags*/) {
  return nullptr;
}

inline long call(Id<BPF_FUNC_sk_release>, void* /*socket*/) { return 0; }

}  // namespace tidemesh::lab::helpers

#pragma once

#include <linux/bpf.h>

// The kernel's helpers and libbpf's way to declare a map. libbpf's own header for these is not valid C++.
#define INLINE static inline __attribute__((always_inline))

// The simulator compiles the programs for the host, and has its own form of this part (lab/sim/programs.cpp).
#ifndef SIMULATED_KERNEL
#define SECTION(name) __attribute__((section(name), used))
// The verifier walks such a function once, and knows nothing of its result. Inlined, its branches would
// multiply with all those around it. It takes only numbers, since a frame would need a kernel built with BTF.
// It must use each of them, or its callers leave that one unset.
#define VERIFIED_ONCE extern "C" __attribute__((noinline))
#define MAP(name, kind, flags, entries, Key, Value) \
  struct name##_map {                               \
    int (*type)[kind];                              \
    int (*map_flags)[flags];                        \
    int (*max_entries)[entries];                    \
    int (*key_size)[sizeof(Key)];                   \
    int (*value_size)[sizeof(Value)];               \
  } name SECTION(".maps")
#define RING(name, bytes)              \
  struct name##_map {                  \
    int (*type)[BPF_MAP_TYPE_RINGBUF]; \
    int (*max_entries)[bytes];         \
  } name SECTION(".maps")

template <int Id, typename Result = long, typename... Arguments>
INLINE Result helper(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(Id)(arguments...);
}

// The compiler would work out the address of so common a field once for all, which the verifier refuses.
INLINE __u32 priority_of(const __sk_buff* frame) {
  __u64 priority;
  asm volatile("%0 = *(u32 *)(%1 + %2)"
               : "=r"(priority)
               : "r"(frame), "i"(__builtin_offsetof(__sk_buff, priority))
               : "memory");
  return priority;
}
#endif

template <typename Value>
INLINE Value* lookup(void* map, const void* key) {
  return helper<BPF_FUNC_map_lookup_elem, Value*>(map, key);
}

template <typename T>
INLINE bool load(__sk_buff* frame, __u32 offset, T& value) {
  return helper<BPF_FUNC_skb_load_bytes>(frame, offset, &value, sizeof value) == 0;
}

template <typename T>
INLINE bool store(__sk_buff* frame, __u32 offset, const T& value, __u64 flags = 0) {
  return helper<BPF_FUNC_skb_store_bytes>(frame, offset, &value, sizeof value, flags) == 0;
}

// To or from network byte order.
template <typename T>
INLINE constexpr T swapped(T value) {
  if constexpr (__BYTE_ORDER__ == __ORDER_BIG_ENDIAN__) return value;
  if constexpr (sizeof value == 2) return __builtin_bswap16(value);
  if constexpr (sizeof value == 8) return __builtin_bswap64(value);
  return __builtin_bswap32(value);
}

#pragma once

#include <linux/types.h>

// For code that the BPF programs and the simulator both compile.
namespace tidemesh::bpf {

inline __u64 scattered(__u64 value) { return value * 0x9e3779b97f4a7c15; }

__attribute__((always_inline)) inline __u64 lesser(__u64 one, __u64 other) {
  return one < other ? one : other;
}
__attribute__((always_inline)) inline __u64 greater(__u64 one, __u64 other) {
  return one > other ? one : other;
}

// The kernel's verifier follows each branch in a loop through the rest of the program, and gives up on too
// many. This keeps the compiler from making a branch of arithmetic.
__attribute__((always_inline)) inline __u64 opaque(__u64 value) {
  asm volatile("" : "+r"(value));
  return value;
}

// 1 or 0, with no branch.
__attribute__((always_inline)) inline __u64 is_below(__u64 value, __u64 limit) {
  return opaque(opaque(value - limit) >> 63);
}

// By how much the value is over the limit, or 0.
__attribute__((always_inline)) inline __u64 beyond(__u64 value, __u64 limit) {
  return (value - limit) * is_below(limit, value);
}

}  // namespace tidemesh::bpf

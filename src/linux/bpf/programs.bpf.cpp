// What the kernel runs for each packet. docs/forwarding.md shows where each program sits.
#include "linux/bpf/access.hpp"
#include "linux/bpf/border.hpp"
#include "linux/bpf/copies.hpp"
#include "linux/bpf/hub.hpp"
#include "linux/bpf/mesh.hpp"

extern "C" {

// The kernel lends its route lookup only to programs whose licence is compatible with its own.
char licence[] SECTION("license") = "Dual MIT/GPL";
}

# The first full-size run with NAT

`rush --nat --seed 5201` ran once at 41549552, with 1,200 daemons and 60,000 phones, on 32 idle cores of an AMD EPYC virtual machine.
**It was void:** the lab stalled for 117 ms, and a daemon waited 626 ms of one second for a core. The [runs without NAT](figures-after-the-bugs.md) had other seeds and were not made side by side with it.

| | With NAT | Without |
|---|---|---|
| `connection_kept` broken | 0 of 157 | |
| `lease_saved` broken | **699** of 60,702 | 0 |
| Other promises broken; loops | 0; 0 | 0; 0 |
| Gap over every roam: p50, p99, worst, ms | 18, 157, 846 | 13, 55 to 100, 346 to 686 |
| Download stall, p99, ms | 2,556, and **at least one never ended** | 506 to 623 |
| A daemon's CPU, mean, % | 1.39 | 1.06 to 1.10 |
| Control share, steady, % | 12.3 | 8.1 to 9.9 |

The stalls are not traced. Routers counted 2,343 guesses, and borders refused 1,227 packets as wrongly guessed. 2,820 inquiries made 67,225 questions.

## Routers took 250 s to start

0.4.0's took 51 s. After 97 s, only 126 were ready. But the warm-up waited for at most 90 s, and then admitted residents to islands of running routers, which lent the same addresses.
The checks took the district to be whole. The 20 violations that were read all date from that time.

**The lab** now waits until no router has become ready for a minute (`WarmUp.AdmitsNoResidentWhileRoutersAreStillBecomingReady`). The run has not been repeated.

**The cause was the BPF verifier.** On Linux 6.18 it had 97.5% of the samples from second 18 to 24. By eec83714 that kernel refused `hub_out`, so no router could start on it.
Linux 7.3, on which the tests run, hid that, [as it has before](bugs/verifier-gives-up.md). The flows' loops were inlined, and so were walked once for each path that led to them.

Global functions are walked once. Two functions were meant to be such, and never had been: the kernel refused the object's type information, since clang 14 gives a C++ `class` no type, and without it every function is walked at every call.
So `tables` is now declared as bare words. Each row adds to the one above. Cells are thousands of steps for `access_in`, `hub_out` and `mesh_in`, of a limit of 1,000.

| | Linux 6.1 | 6.12 | 6.18 |
|---|---|---|---|
| Before | 380, 520, 129 | 442, 528, 312 | 896, **refused**, 742 |
| Flows in functions of their own | 199, 304, 80 | 640, 712, 488 | |
| Type information that the kernel accepts | 79, 104, 39 | 142, 195, 103 | |
| The header hidden again around a border's flows | 58, 78, 28 | 101, 147, 62 | |
| A function for ICMP errors' flows too | 58, 76, 28 | 101, 134, 62 | 120, 178, 81 |

On 6.18 all programs now take 0.54 to 0.85 s to verify, against 4.0 to 4.5 (three runs each, in turns). That is still over twice 0.4.0's. In three turns of `bench/packet_cost.py`, a packet's cost moved by less than the runs differ.
The kernel now keeps the type and line information, which `memory_mb` does not count. The test is `test_the_kernel_verifies_each_program_in_few_steps`, on 6.1.

**Not kept.** A function for the open ports gained 1%. One for `index_of` gained a fifth on 6.12, but lost on 6.1's `hub_out`, and adds calls to every packet. Hiding the header at three more places lost on 6.12.

**Undone at once.** A change for size had just stripped `.BTF.ext`, which says which functions are global. No router was then ready after 117 s. The wrong guess was a shared lock, [as last time](bugs/district-never-starts-on-one-kernel.md).
The profile showed the verifier writing its log, which libbpf asks for only after a refusal. Keeping that section costs 136 kB, and its relocations as much again.

At 380a2a51, all 1,200 routers were ready after 66 s on Linux 6.18, in one start.

## Three later runs

`rush` with NAT ran at 9d33cad2 on 1,200 daemons, on 32 cores under Linux 6.18. No promise broke, and every download resumed. 0.4.0 was not run beside it.

| Seed | Run | Gap: p50, p99, worst, ms | Download stall, p99, ms | Memory: mean, largest, MB |
|---|---|---|---|---|
| 9101 | Valid | 13, 65, 605 | 569 | 13.0, 19.4 |
| 9102 | Void: a daemon waited 570 ms | 13, 69, 431 | 697 | 13.0, 22.8 |
| 9103 | Void: a daemon waited 624 ms | 14, 50, 435 | 632 | 12.9, 21.3 |

The largest memory was about 14 MB before. [One border's sets of flows](busiest-routers-memory.md) explain most of the rise.

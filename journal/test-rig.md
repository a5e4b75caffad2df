# Real networks in tests that leave nothing behind

The system tests run real DHCP clients, hostapd, babeld and BIRD as root. Those rewrite `/etc/resolv.conf`, keep state in
`/var`, and outlive a test that is killed. Several checkouts also test on one machine at once.

## Hosts

`ip netns add` was ruled out without a trial: its names are global, and only a clean-up step removes them, which a killed
test never reaches. Each host is instead a set of unnamed namespaces (network, process, mount, host name) whose process 1
is `cat`, reading a pipe from the test. However the test ends, the kernel closes the pipe, `cat` exits, and every process
in the host is killed. `/etc` and `/var` are overlays on a private `/run`, so programs run with their default paths, and
the defaults get tested. `tests/system/test_rig.py` kills a test and checks all this.

`nsenter --pid` forks, so a signal would reach `nsenter` and not the daemon. The rig joins the process namespace itself,
just for the fork, and so holds the daemon's real process id.

## Roams and loss

Moving a veth end to another namespace takes it down, which tells both kernels, and a real silent roam tells neither. So a
phone's far end is a port in a third namespace, and moves between bridges there. Loss is an nftables `numgen` rule on
ingress, since not every kernel has netem. Offloads are off, so that a loss is of one frame and not of a 64 kB segment.

## Tests that were wrong

The first hostapd test expected a router to stop hosting a phone when hostapd reports a disconnection. The router ignores
those on purpose, because they can come minutes late. The test now checks what is promised: the phone comes back at another
router, keeps its address and is reached there, and the old router lets go.

The test of Ctrl-C asked only that the lab end in failure. Started as a background job, the lab inherited an ignored SIGINT,
failed by itself 150 s later, and passed. Only its duration gave it away. It now demands death by that signal.

## Failures by chance

Two of four full runs failed on an idle machine of 32 virtual cores. The real-time tests were then repeated there, with
the `system` and `procs` stages side by side, which is harsher than `./test`. No test is retried, and no limit of the
lab was moved.

| Test | Cause | Cure | Failed before | After |
|---|---|---|---|---|
| An IPv6-only phone's address expires | The kernel removed it late, for two reasons below | 54abd98, dd18c9b | 1 of 5 | With the first cure, 0 of 179 under load but 1 of 1 on a quiet machine. With both, 0 of 8 under load. |
| Leases after a crash, on two machines | Void: the lab stalled, below | 54abd98, f22a9ea | 5 of 11 | 0 of 231 |
| `cloned-mac` | The router: [clones fought on](leases-and-conflicts.md) | 8f7aac7 | 5 of 100 seeds | 0 of 600 |
| BIRD carries a phone | With updates a minute apart, it held one back past the run's end | 974f17e | 9 of 120 | 0 of 120 |
| babeld gives up a phone, on two machines | 1.12.1 loops for up to 13.5 s after a roam in about 1 run of 50, and the run ended 14 s after the last | 974f17e | 3 of 20 | 0 of 8; all 150 more reached the phone, but 52 were void beside a build |
| All of `system` | | | 6 of 465 | 0 of 2,725 |
| All of `procs` | | | 99 of 207 | 0 of 633 |

**Removing a namespace.** A probe on each core showed real-time threads waiting for up to 177 ms, and a profile showed
for what. For each file of each interface that it removes, the kernel searches every mounted sysfs, with the routing
lock held and without yielding. The rig mounted one in each host. Daemons then stood still for over 700 ms, and an
address expired 10 s late. Hosts now mount none, and the longest wait for that lock beside both stages is 0.12 s.

**Making one.** To open a network setting, the kernel goes through every namespace that has used the same `/proc`, under
a spin lock. A district that starts therefore held many cores for 30 ms. A real-time thread wakes on the core where it
slept, so it cannot escape. With 57 letters from the other machine, the 99th percentile is the maximum, and one wait of
12 ms voided the run. Each run now has its own `/proc`, and each such thread a second on another core.

| Named scenarios, each run's longest stall | Runs | Median | Worst |
|---|---|---|---|
| Beside hosts with a sysfs each | 135 | 123 ms | 732 ms |
| Without | 45 | 7.2 ms | 33 ms |
| With a second thread and its own `/proc` | 90 | 1.9 ms | 4.0 ms |

A `--recover` run measures no time, so it could have been spared the void rule. It was not: lateness can make a lease
seem lost there, and the other tests on two machines were as exposed.

**A wrong guess.** The late address above was taken for the whole cause of the IPv6 failure. After 179 good runs under
load, the test failed on a quiet machine. Linux removes an expired address on a deferrable timer, which does not wake an
idle core, so load had hidden the fault. That is read from the kernel's source: the delay was not reproduced beyond 2 s,
where the failure needs 4.5 s. The test now reads the address's lifetimes. They end 1.5 s before the lease leaves the
table, in 30 runs of 30.

**Overload still fails tests.** The 633 runs are those of three commits that had no other heavy work beside them. With
other batches on the machine (load average 32 to 86), 21 of 707 failed for that: 15 were void, 5 of them the audit, and
in 6 valid ones `granter-lost-after-ack` or `power-cut` got too few ACKs before their kills. At a load of 390, 53 of 140
failed, and 4 of 188 in `system`. A warm-up is not judged for lateness, so one that starves ends as `routers_ran`
broken, and not as void.

Nothing else failed by chance: the named scenarios on 600 more seeds each in the simulator, 500 or more runs of each
property test, 20 of each fuzzer, and 30 of the browser's tests. One seed of the five `restart-*` scenarios has a phone
renew early, which leaves one lease too few to count. That is drawn from the seed, so real processes cannot meet it with
theirs.

## Cross-building

Debian 12 has arm64 libraries, but its MIPS ports are little-endian; for big-endian MIPS it has only the compiler and the C
and C++ libraries. Multiarch would also change the machine's own package state. Both targets therefore build their libraries
from Debian's sources into a folder, once, by one script. The core's tests passed on both
at the first try. Two things did not: MIPS's kernel headers refuse to compile for BPF unless `__MIPSEB__` is defined, and
under qemu-user 7.2 the daemon stops at a socket option that the emulator lacks, so only `--check` runs under it.

Later one seeded test failed on arm64 alone. GCC fuses multiplication and addition there, 65 times in the core, so its
estimates rounded differently and the run took another course. The build now forbids that. The test was also close to its
limit: a cut in a ring of 270 was mended in 4.53 to 5.27 s over 40 seeds, and it allowed 5 s.

## Booting whole machines

`--check` under qemu-user had suggested that the cross-built daemons worked. The MIPS one did not: it crashed as it
opened its BPF programs. They are embedded by `.incbin` between two labels, which C++ declares `extern`. On MIPS the GOT
entry of a local label holds only its 64 kB page, and the compiler, taking the name for a global one, never added the
rest. Byte order, the first suspect, was right everywhere: in the BPF object, the shared tables, netlink and the wire.

Debian 12 has no big-endian MIPS kernel, so both kernels are built from its source, on `allnoconfig`. That takes about a
minute each, and the list of options is also the exact list of what the daemon needs.

The systemd unit runs in an emulated Debian and not in `systemd-nspawn`. A container would have to make control groups
on the tester's machine, and would not try Debian's kernel, whose verifier and modules an operator will meet. The unit
worked as written. These tests download 250 MB and take four minutes the first time, so `./test` runs them only by name.

## The time that the tests take

Compiling is most of the CPU. On four sample files, precompiled headers saved 10 to 15%, and were not worth a second
set of flags. fmt as headers was over half of some files' time, so the sanitized builds link its library.

In the real-time stages the machine mostly waits. A named scenario takes 20 s more than its own length, 31 minutes for
all 45. Run one to a core on 8 cores, they all kept their frames within 0.3 ms at p99, where the limit is 5 ms, so the stage now
runs three for every four cores, and two at least. The longest tests start first.

## What reading the sources found

hostapd 2.10's control interface was read against the daemon's client, and Linux 6.1 against its use of netlink.

- hostapd sends events on a blocking socket. A daemon that stands still would in time stop hostapd too, and nothing on
  our side of the socket can prevent that. The unit's watchdog bounds it.
- A second `ATTACH` is harmless, `STA-NEXT` answers `FAIL` for a station that has gone, and the list ends with an empty
  datagram. The client was right about all three.
- A netlink dump can skip entries, and says so with a flag that the daemon ignored. It now reads the interfaces again.
- The kernel joins a subnet's anycast address twice if forwarding comes on just after an address was added. That made
  the test of `--clean` fail 6 times in 14 on a busy machine. The addresses are now added afterwards.

## Sanitizers and warnings

With `-O2 -fsanitize=address,undefined -Werror`, GCC 12 fails on false `maybe-uninitialized` warnings inside `<regex>`.
That build alone does not treat warnings as errors.

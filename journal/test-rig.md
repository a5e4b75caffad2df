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

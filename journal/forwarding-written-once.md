# The simulator runs the real BPF programs

**The problem.** Up to 0.5.1 the simulator had its own forwarding, flows, detours and slowing. It shared nine headers with the programs, but not `forward()`, the guards, the sockets' filters or the code that fills the tables.
The two had differed: its border once reset at once where a real one waits 2 s. And the exits were about to be rewritten, which would have meant writing them twice again.

## The design

- **The programs** reach the kernel only through `helper<>()`, `MAP`, `tables` and `has_uplink`. `lab/sim/programs.cpp` defines those in its own way, and then includes `programs.bpf.cpp`.
  A helper is an overload on its number, so a missing one is a compile error. A pointer in each thread names the router that is running, so threads share nothing.
- **The daemon's side** has one seam, `os::Map`, with five methods. `os::Maps`, `os::MapForwarding` and `os::NextHops` are above it, and both shells link them.
  So a simulated router learns its neighbours' MAC addresses from `mesh_in`, as a real one does.
- **A restart** loads a second set of maps. The new `mesh_in` runs at once, and hands packets to the old `hub_out` until the new daemon takes over. The model used to copy itself for that.
- **The watch for loops** asks the programs' own `find_hop` and `detour_of`.
- **Memory.** `Tables` has about 385 kB, and a router touches few of its pages. So arrays are mapped anonymously, and a hash map holds only its entries.
- **Connection tracking** is new: Linux's TCP states and timeouts, for both families. The old model had no UDP, and forgot nothing.

## What was weighed

| Option | Why not |
|---|---|
| Keep the model, and test it against the programs on random packets | It was the way out if the real programs were over 1.5 times slower. They are not. |
| Interpret the BPF object | It would need an interpreter, and no sanitizer would see inside. Not tried. |
| A seam at netlink and libbpf, so that all of `src/linux/kernel` runs | Routes, rules and filters would need a model of netlink, and no phone's packet depends on them. Not tried. |

## Numbers

User time in seconds, on one thread, in turns. "Before" is 56d2731b and "after" is 91de443f. The machine was fully loaded by other work, so one program's runs differ by up to half.

| | Before | After | Peak memory before, after |
|---|---|---|---|
| `explore --first 1001 --seeds 100` | 27.3, 28.1, 28.3 | 29.2, 28.2, 29.2 | 113 MB, 113 MB |
| `storm`, 150 routers, 12,000 phones, 31 s, seed 7101 | 49.7, 32.0, 38.0 | 31.2, 39.7, 42.3 | 857 MB, 814 MB |
| `ferry`, 1,200 routers, 1,200 phones, 5 s, once, with the check of checksums | 121 | 147 | 2,498 MB, 2,528 MB |

That is 1.04 times for the explorer, by medians. The storm's difference is within its noise, so a profile is the better guide: the programs, maps and kernel together have about 17% of its samples,
of which 4.5 points are the watch for loops. Nothing was tuned. The full-size workloads, and 5,000 routers, were not run.

**It is not shorter.** The review had guessed 700 lines fewer. `lab/sim` grew by 470, since helpers, maps and connection tracking are more than the copy was, and `src/` by 200, for the seam.

## What it uncovered

No fault, against expectation. The first build passed all 348 scenarios, and every expected failure still failed.
Of 1,000 fresh explorer seeds, 600 of them with `--exits`, the same two failed before and after.
One storm's control share rose from 9.9% to 12.2%, which looked like a real difference. On four more seeds it was 10.0, 10.4, 10.7 and 7.4% before, and 9.9, 9.9, 10.2 and 7.5% after, so it was chance.

The lab's hosts read no checksum, and the model had left them stale. Now that real code rewrites the packets, the simulator checks each one that goes to a phone or the internet. None was wrong.

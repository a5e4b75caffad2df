# The cost of a turn

At full size a wake-up averaged 160 µs, against a floor of 16, and the profile was flat. **The aim of half the time in `ferry` and a third when idle is not met by these changes.**
Together they save about a tenth. The rest must come from fewer wake-ups.

## How it was measured

Two labs side by side differed by more than most changes gain. So each build ran on every second, third or fourth router of one 60-router `ferry`, in as many labs at once, with the places rotated.
The machine was shared and overloaded, and single runs still differ by 3%. The daemons' own samples divided by their kernel's samples were steadier.

A count explained more than any profile. One daemon ran under callgrind, with the simulated cache flushed at each `epoll`. A quiet turn ran 44,000 instructions, and touched **1,124 lines of code and 724 of data.**
Each is a miss in the cache, and many are misses in the TLB too. Three fifths of the data were touched by polls that found nothing to do, most of them in loops over neighbours.

## What each change gained

| Change | Gain |
|---|---|
| The shell's chores run when a descriptor other than a packet socket has input, when the operator's records change, or after 150 ms. With it, the next two rows. | 5% of an ordinary daemon's time, in three runs of four. The fourth gave 0 to 6%. |
| Routes, rules and neighbours are listed after a notice or a change, and every 2 min, and not every 5 s | A fifth of the other threads' time. At full size, listing neighbours had taken 0.28 cores, since Linux walks those of every namespace. |
| A monitor's events are kept as they are, and written together. `wait_ms` lets a client ask for fewer sends. | Not measured alone |
| The operator's parts, readiness, the disk and the control socket are passed by in a quiet turn | About 45 lines of data, by the count. Not timed. |
| A changed distance is a store to the mapped restart file | One system call for each. `pwrite` had taken 0.3 cores at the cut. Not timed again. |
| Hot functions side by side (`packaging/hot-functions.txt`) | Own code 7, 8 and 5% less in three runs, which is 2 to 4.5% of all |

A chore may now be 150 ms later than before.

## What failed, or was not taken

| Option | Why not |
|---|---|
| An allocator of size classes with no lock (`bench/alternatives/own-allocator.patch`) | `malloc` led the profile, but its time is the miss on the block, which somebody must take. It saved 1.4%, and never gives memory back. |
| Link-time optimisation by default | Alone it takes 3% off the own code and saves 0.4 MB, but beside the order only 1%. Each link of `tidemeshd` takes 85 core-seconds. With fat objects, a test that links without it finds symbols twice, since the archive's index lists those of the intermediate code. `ar s --target=elf64-little` mends that for one kind of processor. |
| A trained build, which gave 14% in an earlier trial | GCC's profile fits only the exact source and compiler. One that is kept in the repository is soon useless, and training on real daemons needs root and does not repeat. A list of names has neither fault. |
| Following the mesh's default route only with the chores | The programs steer by it at once. |
| Whole frames, or a BPF ring for multicasts | They pass the firewall by. |
| A static C library | It would save 1.5 MB of the lab's figure. A real router shares those pages, or has the static OpenWrt package. |

## What stands in the way

- Two fifths of a daemon's time is its kernel's: the switch, `sendmsg` and `recvmmsg`. Only fewer wake-ups and frames reduce that.
- The core still polls its other parts at each turn. Some read a lower layer's state with no word that it has changed.
- **Borders are no cheaper.** Half of an idle border's time is the sweep of connection tracking, which walks 262,144 buckets every 2 s, however few flows there are. A longer pause would delay the reset of a forgotten connection.
- **The busiest router misses 15 MB.** A border with 60,000 leases has 4.2 MB of buckets for its bindings, 2.0 for windows, 2.1 for holdings and 0.5 for clients, before any flow comes.

## Two mistakes

- An update's fetch waited 100 ms after each block that it saved, since a finished job did not count as input for the operator's parts. On a fast link it took 19 s in place of 4. A turn with chores now polls them.
- All sockets shared one receive buffer, though a replay reads its socket from within another's handler. That lost up to seven mesh packets at a handover. Each depth now has its own.

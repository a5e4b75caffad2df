# One kind of record for bans, orders and admissions

**The problem.** Bans and notices were two structures with their own merge rules. Both sent everything when two checksums differed, rewrote their file at each change, and held a few thousand items in `std::map`.
Admissions need 250,000 records that expire, on a router with 11 MB, links of 2 Mbit/s and 25 MB of flash writes a day.

Figures are from `bench_records 250000`: twelve routers, each linked to the next three with 20% loss, in virtual time. Each option was run on seed 1. Those marked *reckoned* were not built.

## One rule

The obvious record, a key whose highest stamp wins, would lose two things that bans promise: an unban lifts only what its router had seen, and lifted bans take no room.
Both came from names and spans, so those became the rule for every kind. A ban is now 40 lines on top of it.

## Memory

| Option | For 250,000 |
|---|---|
| `std::map` of records | 40 MB, reckoned |
| A BPF hash map of all admissions | 16 MB or more, reckoned |
| A sorted array of MAC address and end | 2.5 MB, reckoned, and twice that as it grows. It holds no other kind. |
| **Blocks of 768 bytes, each record as its difference from the last** | 2.6 to 2.8 MB of heap; 2.4 to 2.6 MB in a real daemon |

The same packing serves the wire and the disk. The price is that a lookup reads half a block, so loading a full file takes 0.4 to 0.7 s on x86-64. No MIPS router was timed; it may take longer than a graceful restart allows.

## Finding the differences

| Slots go by | Merge after 10 minutes | After 2 hours |
|---|---|---|
| A hash of the name | 29 s, 12.3 MB on all links | 52 s, 27.4 MB |
| **The record's end** | 2.0 s, 0.9 MB | 8.8 s, 4.8 MB |

What a router has missed is recent, and recent records end together. By name, 1,700 differences touch nearly every slot. Dividing ranges of names recursively would cost about 260 bytes for each difference (reckoned), against 17 on each link here.
A log for each origin, as the table has, would be exact, but needs an origin and a number in every record. If a portal gave every admission a random length, slots by end would be as bad as by name.

Two more rules were taken out in one run. Each shows in its own lines, since steady news causes no pull and the start had no news.

| | With | Without |
|---|---|---|
| News waits up to a second: wake-ups a second at 2.9 admissions a second (20.6 with none) | 31.6 | 49.8 |
| The same at 58 a second | 35.0 | 511 |
| One pull at a time: an empty router with six neighbours | 24 s, 2.0 MB | 35 s, 21.9 MB |

The wait would keep a visitor 20 hops from the portal offline for ten seconds, so an admission is also rushed to its phone's router. The eleven extra wake-ups are neighbours' parcels and receipts.
Riding in the table's multicast batches would save them, and was not tried.

## Time

A time left, as leases use, differs from router to router, so no checksum can cover it, and a disk that was off for a week would bring back a day's admissions. Wall clocks are wrong until NTP answers.
So ends are readings of one clock that only jumps forward. The first form of that idea was wrong: a fragment that had been off gave admissions by its slow clock, and the merge ended them at once. Only the
daemon that chose an end knows that the lost time came before it, so that daemon moves it.

## Flash

A sync for each admission would write a 4 kB page each time: 1 GB a day (reckoned). With a ration of writes, a day has 173, of 4.0 MB in all, half of which is one replacement of the file.

**Wrong guess.** That the ration could also cover the router that gives an admission, if `--json` said so. A tester gave twelve real daemons 45 admissions in a minute and ended one, each with exit status 0, and then killed them all.
32 came back, with the ended one among them. So that router now syncs before it answers, as for a ban, and only the copies are rationed. The portals share the 1 GB among them, and a lamppost writes no more than before.

The ration was at first for all writes. A real daemon that caught up from nothing spent it in the first second, and then held 2 MB of unwritten records for ten minutes: 4.5 MB in all. A write of 64 kB now needs no ration, which left 2.6 MB.

The lasting records stay in `notices`, in lists that 0.4.0 reads, because a failed upgrade falls back to that release and must keep its bans.

## What a busy portal costs

With 250,000 admissions a day, `build/bench_records 250000 SEED` gave these for seeds 1 to 3. It runs twelve routers in virtual time, on 2 Mbit/s links that lose 20%.

| What | Cost |
|---|---|
| Memory | 2.8 MB, and for a moment the file's size as well, while that is read (2 to 4.5 MB) or replaced (2 MB) |
| Flash | 4.0 MB a day, in 173 writes |
| Traffic | 2.3 to 2.9 kbit/s on a link, and 11 more packets a second to a router |
| A merge after 10 minutes; after 2 hours | 2 s; 8 to 9 s |
| A start with an empty disk | 24 to 25 s |
| Reading the file, at a start or a restore, during which the daemon does nothing else | 0.4 to 0.7 s on a busy x86-64 server |

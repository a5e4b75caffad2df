# The busiest router's memory

The aim is 11 MB. **It is missed.** In `rush` on 1,200 daemons the mean was 13 MB and the largest [19 to 23](exits-at-full-size.md), against 13.8 in 0.4.0.
All runs below had 20 to 100 daemons on an overloaded machine, and most were void for lag. Nothing was run again at full size.

## The cause

The first guesses were a heap that keeps its peak, and the queue of events for the lab. A sampling heap profiler showed neither: among 100 routers with 60,000 leases,
the largest heap held 5.8 MB and the median 5.2. The maps' `memlock` showed a border paying 1 MB for buckets, and 488 bytes for each phone that it has let out.
In `rush` up to half of the walking phones are nearest to one border of 24. Counting them in the scenario, by cheapest path, explains most of the excess:

| Seed | Walking phones at the busiest border | The mean, plus that border's sets, MB | Measured, MB |
|---|---|---|---|
| 9101 | 10,368 | 19.1 | 19.4 |
| 9103 | 13,483 | 20.5 | 21.3 |
| 9102 | 14,043 | 20.9 | 22.8 |

A crowd's router comes second. In `churn` with 9,000 phones on 30 routers, one heap held 6.9 MB, where the median router's was about 2. Of that, 1.7 MB was stations, 1.0 their rate limits,
0.8 the exits' guests and 0.4 timers. Its sets of flows took 0.8 MB more in the kernel. This was left as it is.

**The lab counted too little.** It adds up the maps that the daemon has open, and the daemon had closed a border's `windows`, which is preallocated.
It now stays open, so a border reads 2 MB more: 14.1 against 12.1. The other figures here are without it.

## What each change gained alone

| Change | Gain | Cost |
|---|---|---|
| The BPF object is carried compressed | The program is 406 kB smaller. The mean fell from 11.34 to 10.90 MB, and from 11.10 to 10.76. | 0.5 MB for a moment at the start, while the heap is small |
| A border keeps a phone's first eight flows in 128 bytes | 360 bytes for each such phone. In `ferry` with 8,000 phones on 24 routers, the largest fell from 13.0 to 12.1 MB, from 13.0 to 12.7, and from 14.8 to 14.7. By arithmetic, seed 9102 gains 4.8 MB. | 256 kB of buckets. A second look-up and a third for a quiet phone's packets, and a second system call for each set that a border reads; their time was not measured. |

In the first pair the border's maps of flows fell from 2,171 to 1,523 kB. In the third, which was void, neither build finished its warm-up, and both broke `small_fragment`; that was not traced.

The second change flatters the lab, whose phones have a flow or two. It helps with phones in pockets and with passers-by. A phone in use soon has nine flows, and costs what it did.
Its first form searched the eight entries in two functions, and took the verifier of Linux 6.1 up to 8,000 more steps than one function that gives an index.
Merged with detours, `hub_out` took 133,000 steps. Hiding the header from the verifier between its five stages brought that to 109,000; a packet's cost was not measured again.
Hiding it inside `forward` gained nothing, and with the snag hidden too the daemon did not start on 6.1.

## Not taken

| Option | Why not |
|---|---|
| A map entry for each flow | 64 bytes a flow is worse from the ninth, and one phone could fill the map. |
| A map entry for each row of a set | A busy phone would take 768 bytes. |
| Folding identical code | 215 kB with mold's `--icf=all`, but that is another tool for every build, and functions may then share an address. lld 14 gains 219 kB, and loses 296, since it does not know our option for packing relocations. |
| Link-time optimisation | It gained [0.1 MB](daemon-size.md) before, and was not tried again. |

## What is left

| Part of an ordinary router with 60,000 leases | MB |
|---|---|
| The table and its logs | 3.5 |
| The program | 3.4 |
| libc, libm and the loader, which OpenWrt's static package does not have | 2.1 |
| BPF maps and programs, of which 0.65 is empty buckets | 1.7 |
| Knowing 1,200 routers, from the simulator's heap | about 0.9 |

That is 11.6 MB before any phone comes. A static C library would save about 1 MB. A border with a crowd cannot reach 11 MB in this design.

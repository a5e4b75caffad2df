# The simulator: exact at any thread count

## The problem

The same links and phones must serve real processes in real time and the core in virtual time. At 1,200 routers
one thread is too slow for either, yet a failing seed has to repeat exactly, on any machine.

## The design

The unit is a router's site: its outgoing links, its access point, and the phones that stand there. Sites share
nothing. They send each other letters, which take effect at least one *lookahead* later: the least link delay,
and 1 ms at most. Each site has its own random stream and numbers its own letters, and letters are opened in order
of (time, writer, number). None of that mentions shards, so the record is the same however sites are grouped. A
unit test compares whole records from one thread and from three.

Three things looked as if they needed shared state, and did not:

- **Probing** needs a phone's address at the far end, and word of each arrival. The prober travels with the phone
  and posts each frame to where it should enter, so it has both at once.
- **Fragments and uplinks** follow from the scenario, so each shard keeps its own copy.
- **The end of the warm-up** is decided at router 0's site, from letters.

Only the search for loops in the tables reads other routers. It runs between windows, at fixed virtual times, and
follows only routes that have changed. It took 1 to 2% of the time at 1,200 routers.

## Barrier or work stealing

`ferry` with 300 routers, 3,000 phones and 10 s, one run each, on 32 virtual cores (AMD EPYC) that other work kept
at a load of about 60:

| Scheduling | Wall | CPU |
|---|---|---|
| One thread | 31.5 s | 30 s |
| One thread, heap in huge pages | 27.3 s | 27 s |
| 8 threads, a shard each, `std::barrier` (commit cad1012) | 41.7 s | 52 s |
| 8 threads, 32 shards, work stealing (kept) | 23.0 s | 53 s |

A barrier waits for every thread a thousand times a virtual second, so one thread that the system has put aside
stops all. With stealing a window waits only for shards that have been begun. The two were not compared on an idle
machine.

## Where the time goes

`ferry` at full size, commit ac2d38a, with each shard's CPU time taken in each window. "Least wall" adds up, over
the windows, the larger of the slowest shard's time and a 32nd of the total. It leaves out the cost of keeping
threads in step, so it is a bound and not a measurement.

| Stage | Virtual | CPU | Least wall on 32 cores |
|---|---|---|---|
| Routers start and converge | 15 s | 67 s | 3 s |
| 60,000 residents get leases | 35 s | 1,047 s | 53 s |
| The ferry | 50 s | 497 s | 33 s |
| Tail | 10 s | 57 s | 5 s |

The run itself had 8 threads on a machine at a load of 50 to 130, got 3 cores' worth, and took 649 s and 11.9 GB.

We expected the lab's own queue and links to matter. In a profile of the admission they did not appear among the
top twenty functions: the time is the core's, and mostly in table lookups. Every router takes every lease, and
each event wakes a different router, whose memory has long left the cache.

## Making it faster

The first three rows are each change's own measurements, on a busy machine.

| Change | Gain |
|---|---|
| Each router's residents join together, so their records cross the district as a few long runs (7a93b85) | a third of a ferry's CPU |
| Eight shards for each thread, so that windows end more evenly (6fab039) | 5 to 10% of the wall time |
| The heap in huge pages (5255929). The setting is read before `main`, so the lab runs itself again, and only for `sim` | a tenth, in the table above |
| Only sampled leases are dumped, and tables are freed in parallel (33d8ca2) | a serial tail that grew with routers times leases |
| Packed tables and prefetching | see [table-memory.md](table-memory.md) |

The full-size `ferry` took about 1,670 s of CPU and 11.9 GB at ac2d38a. At a498c80 it takes 600 s and 5.8 GB (seed 615, 4 threads,
191 s of wall time). The two ran on different AMD EPYC machines, both shared, so not all of the time saved is the code's.

## 5,000 routers and 250,000 phones

`generate ferry --routers 5000 --phones 250000`, with the lab's defaults: residents join at 2,000 a second, and the ferry takes 50 s
and brings 4,400 roams a second. Each is one run on 11 threads of a shared AMD EPYC.

| Seed | Commit | Promises | Handover p99 | Lease known | Busiest link | Wall | CPU | Memory |
|---|---|---|---|---|---|---|---|---|
| 5101 | ac789de | `conflict_settled` broke 56 times | 35 ms | 1.4 s | 19% | 23 min | 8,400 s | 78 GB |
| 5101 | 93fe0a9 | held | 35 ms | 1.2 s | 19% | 18 min | 8,100 s | 76 GB |
| 5202 | b473e7b | held | 34 ms | 0.9 s | 20% | 20 min | 9,800 s | 76 GB |

The first broke in the warm-up, where no smaller district had: confirmations to far stewards starved the flood
([addresses.md](addresses.md#what-went-wrong)). We expected 60 GB, from 47 bytes for each router and lease. But each router also keeps routes
and marks for every other, and the model kernel 2 bytes for each address of the pool.

The busiest link is over the 15% that a storm is allowed at 1,200 routers. Only `ferry` was run at this size. Merges and failures were not.

## Probes that changed what they measured

To keep probes light, a sampled roam's were at first slowed to 50 ms once they arrived. The first arrival is timed
as finely either way, so we guessed that the gap would not change. It did. The likely cause is that near a ferry
terminal one phone's probes queue behind another's. `ferry` with 120 routers, p99 of the handover gap:

| Seed | Every 10 ms throughout | Slowed once reached |
|---|---|---|
| 1 | 36.0 ms | 32.5 ms |
| 2 | 40.2 ms | 30.7 ms |
| 3 | 27.1 ms | 26.5 ms |

Probes from a random router at first began 50 ms before the roam, like the rest. From over 23 hops away the first of them was
still on its way, and its journey was counted as a gap. On a sparse full-size district that made p99 59 ms; with a lead of
450 ms the same run gives 28 ms. Figures from before and after that change (b853cda) cannot be compared.

Every 10 ms is the gap's definition, so it is the default. But in a district of 60 routers every roam is sampled, through one uplink:
the demo then dropped up to 41,000 frames at full queues, and broke `roam_reached` with its own probes. So an uplink probes at most 20
roams at a time at the full rate, half a link's worth, and the report counts the rest.

## The phones and districts that are modelled

Phones speak DHCP, ARP and IP with wire code of their own. Half of them ask for rapid commit. They retry after
1, 2, 4 and up to 64 s, renew at half the lease, and count a lease from their last request. They ARP for the
gateway and for peers in the pool, and answer ARP and pings. In a dual-stack district they solicit a router once
they have a lease, and form an address from its advertisement.

The timings of each `make` are read from Android's and Apple's published source, and
no real phone was measured.

| | `plain` | `android` | `apple` |
|---|---|---|---|
| Goes on to DISCOVER if INIT-REBOOT has no answer for | 5 to 10 s | 5 s | 7 to 10 s, unless the gateway answers ARP: that alone restores its address |
| Retries at most | 64 s apart | 512 s apart | 8 s apart, but renewals 60 s |
| ARP requests to the gateway after a roam | 1 | 8 in 6 s, then INIT-REBOOT | 6 in 1.26 s, then INIT-REBOOT |
| Also | | Rapid commit. It takes any lease to last at least 60 s. | No rapid commit. After a NAK it finishes its ARP requests first. |

A `linux` phone is a `plain` one, but for what the radio tests show of Linux. At a
roam it forgets the gateway's MAC address and sends nothing, and asks for it only a second later.

A phone that is dark, asleep or at a router with no power holds its DHCP messages, and its greeting to the gateway, until it can send. After a
deauthentication it associates again in 0.1 to 0.9 s, and after its router starts in 0.1 to 0.5 s. Access points
bridge nothing between phones.

**The district** is 6 km by 0.6 km, and keeps that density and proportion at other sizes. Ten piers stick out from the
waterfront, and four canals cut the strip, with two bridges each. The mean degree is 6, and it is 35 to 60 hops across.
4% of the routers are rooftops, with extra links of up to 600 m, and 2% are uplinks. Delays are 1 to 4 ms. Four links in
five lose 1 to 10% of attempts and the rest 20 to 30%, drawn separately for each direction.

**Phones** gather at squares, and the busiest router has about seven times the mean, or over 300. They stay so spread
as they walk. 99% of roams go one or two hops, and 1% go anywhere. One in twenty is followed by one to three moves back
and forth, 0.1 to 3 s apart. All roams are silent. The phones of a router that loses power move on within 0.3 to 5 s.

**Flows** exist to measure `reroute_ms`. `day`, `storm` and `demo` have up to 12 for most of the run, and a 4 s flow
across each router that fails or returns. `day` also has one across each link that is cut.

## What the lab got wrong

- The warm-up waited for location changes to stop. Every renewal repeats a location, so with 60,000 residents it
  always ran into its 30 s limit. It now waits until no router hears of a new address.
- Probes entered at radios that were down, and went to IPv6 addresses worked out from the wrong pool. The
  explorer's first batch reported both as broken promises.

# A city's memory

The simulator should run 5,000 routers with 250,000 phones in 40 GB, which is 8 MB a router. 0.4.0 took 90 GB. **The aim is missed:** see [the full size](#the-full-size).
Nearly all of it is the routers' own tables, so those were made smaller, which serves real routers too.

## What each change gained

The first three ran on `churn --routers 300 --phones 15000 --seconds 20 --seed 3704` with a /17 pool, three times in turns, from 4761808b. Their reports and histories were the same, byte for byte.

| Change, each on top of the last | Peak, MB | CPU, s |
|---|---|---|
| None | 692 to 695 | 58, 56, 58 |
| Claims and locations in `PackedRows` | 578 to 581 | 64, 60, 55 |
| A neighbour's marks for a router in 8 bytes, and not 28 | 569 to 571 | 64, 56, 53 |
| Flat sets, an index of anchors without their ids, smaller seats, growth by a sixteenth | 553 to 561 | 59, 68, 64 |

The machine was overloaded. Sharing one core at the same moment, the first build took 84 s and the last 87, so the price is about 4% of the simulator's time. No real daemon was measured.
With 5,000 routers and no leases yet, the three together took the simulator from 27.9 to 22.3 GB.

`PackedRows` stores a base for each field of 128 addresses, and each row's distances from it. With 31,250 leases a claim then takes 13 bytes and a location under 4, headers included, against 24 and 12.
**The lab flatters this.** Its MAC addresses are numbered, and its leases are all minutes old. By arithmetic, real ones need about 20 and 5 bytes.

Three later changes were not measured alone: round bases, since laying rows out again took 5% of a city's warm-up; half as many chains; and the simulator's watched routes side by side, since reading them took 5% of a storm.

## What is left

A sampling heap profiler, in a storm of 625 routers and 31,250 phones:

| Part | Bytes for each router and phone |
|---|---|
| Claims | 12.9 |
| Logs' entries | 12.0 |
| Tables with an entry for each router | 7.2 |
| The model kernel's routes | 4.2 |
| Locations | 3.7 |

These were worked out and not built:

| Option | Why not |
|---|---|
| Log entries of one to five bytes | About 7 GB in the lab, where a log's addresses lie close together. After real phones have walked and renewed, they do not. |
| One layout for the whole table | Its widths would only grow, and a change would stall the router. |
| Simulated routers share their logs and their claims' phones | It is the only way to 40 GB that was found. It puts locks and shared state into the core, for no real router's sake. |

## Time

A city's profile is flat: in the warm-up no function takes 3%. A build with profile feedback, link-time optimisation and `-march=native` took 54 s on the run above. The guess had been a quarter less.

**Admitting residents faster was a mistake.** At 5,000 a second, a third come to the terminal, whose routers have used up every arc nearby. They fell behind from four fifths of the crowd on, and 13,000 phones were left waiting.
Those were then served at 300 a second, and later 110. The run was given up with 3,600 still waiting, 56 s after the last had come.
Among 400 routers, 1,600 arrivals a second took control to 61% of a link and dropped 28,000 routed messages, so repeated requests for loans are the likely cause.

A router that borrows also looks through every full arc that is nearer than a vacancy. Those searches kept one or two of ten threads busy while the rest waited. They now refuse a taken address first.

## The full size

**No run of 5,000 routers reached its verdict.** A warm-up of 40 districts and 250,000 leases takes 3.2 core-hours and 60 GB. So the last attempt chained the workloads of seed 3701 after one:
15 s of a day's faults, a 20 s split with 62,500 newcomers that healed over one link, a rush's downloads, and then the storm.

It had 68 GB after the merge. Through the downloads and the ferry it grew by up to 0.5 GB a second, which is not traced. It was stopped at a cap of 76 GB, 5 s before the storm's cut, and the lab checks nothing before the end.
The mistake was to stake four answers on one run.

A later look did not find it. `churn` with 630 roams a second and `--sample 64` grew by 1.7 MB a second among 60 routers, and by 2.0 among 150. So a roam costs the lab about 2.4 kB, and each router about 5 bytes,
which for a city's ferry is under 0.1 GB a second. `--sample 2` added 1 MB a second, since the lab keeps every router's events for those addresses.

The same chain with 1,250 routers held every promise. Its p99 gap was 161 ms, owners agreed 3.9 s after the merge, and control took 18% of a link, or 35% with catch-up.

## The growth, traced

A sampling heap profiler, in a city's storm of 600 routers and 30,000 phones at 1f5318f3, found two causes. The process peaked at 1,922 MiB.

| Part | MiB | In a city of 5,000, GiB |
|---|---|---|
| The model disks: every router's copy of the table, its last write, and the "old" disk of time 0 | 450, and 17 more in 7 s of the ferry | 31, and 1.2 more |
| Packed rows, which widen as phones roam | 19 more in those 7 s | 1.3 more |

A disk now keeps its bytes only if the scenario starts its router again, and otherwise only their number. The old disk is kept only if a start asks for it.
That storm then peaked at 1,692 MiB, though with huge pages, which the profiled run lacked.

`storm --shape city --routers 1500 --phones 75000 --seconds 31 --seed 9106`, with a /15 pool, then peaked at 6,325 MiB at 5be4ad14, and at 6,542 MiB at 0d688a54. The second has stamps and local roams.
Late in that run, with each part scaled by how it is taken to grow:

| Part | MiB | City, GiB |
|---|---|---|
| Claims and locations | 2,180 | 23.6 |
| Logs | 520 | 5.6 |
| Tables with an entry for each router | 700 | 7.6 |
| Recent moves | 320 | 1 to 3.4 |
| The BPF programs' hosts, at 4 bytes an address | 750 | 9.8 |
| The rest, in use | 1,040 | about 4 |
| The allocator's holes, and the programs' other tables | 860 | 6 to 9 |
| **All** | **6,370** | **58 to 63** |

That is 62 to 68 GB, and the peak was 3% more. **So 64 GB is not shown,** and no run of 5,000 was made. It would take about six core-hours.
Under a twentieth of it is now the lab's own. The hosts are next, and a /14 pool would halve them.

| Tried | Outcome, with 600 routers on one thread |
|---|---|
| The C library's allocator | 1,692 MiB, 254 s |
| jemalloc | 1,881 MiB, 268 s |
| mimalloc | 1,689 MiB, 313 s |

At 1,500 routers the lab's own functions take 14% of the time, and none over 2%, so the simulator is as fast as the core. It was made no faster.
Neither run held: `roam_reached` broke 1,000 and 2,781 times at the cut, which is not traced.

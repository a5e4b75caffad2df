# When to send a batch

## The problem

A host route moves one hop for each batch, and must cross up to 70 hops in 2 s. But a frame's headers take 108
bytes, and on a link that loses 30% each batch costs more again in requests and repairs. An ordinary day may use 5%
of a link, and each packet also wakes every neighbour. Short intervals break one limit, and long ones the other.

## The options

All figures are from `bench_mesh ferry 500 7 480`: 500 routers and 480 records of 9 bytes a second, which stands for
an ordinary day's roams and leases. Spread is the time from a record's birth until a router has it.

**A fixed interval.** A batch goes when the last is that old. Commit 39e119a holds it.

**Total waiting.** A batch goes when the waits of its items add up to a threshold, the rule known from delayed
acknowledgements. Items that have come far travel together, so they are passed on almost at once, and they take
along whatever was waiting. The threshold was first a constant, and then adjusted itself to a mean interval.

| Rule | Batches a second | Spread p50 | p99 | Max | Busiest link, 5 s |
|---|---|---|---|---|---|
| Fixed, 30 ms | 32.9 | 326 ms | 942 ms | 1,293 ms | 5.3% |
| Fixed, 50 ms | 19.9 | 511 ms | 1,581 ms | 2,044 ms | 4.4% |
| Fixed, 70 ms | 14.3 | 761 ms | 2,364 ms | 3,049 ms | 4.1% |
| Total of 300 ms | 18.6 | 357 ms | 1,054 ms | 1,489 ms | 4.3% |
| Total of 500 ms | 15.1 | 442 ms | 1,311 ms | 1,803 ms | 4.2% |
| Self-adjusting, 50 ms (chosen) | 23.5 | 320 ms | 950 ms | 1,572 ms | 4.5% |

At about the same packet rate, total waiting spreads news a third sooner than a fixed interval. A constant
threshold suits only one load, since it sends more packets as the load grows, and holds a lone item back at every
hop. The self-adjusting rule's 23.5 includes its start, when the threshold is still rising; over 20 s it was 20.9.

The gain grows with distance. With 1,200 routers and an ordinary day's faults, spread was 1,089 ms at p99 and 1,797 ms
at worst. The fixed 30 ms took 1,699 ms and 2,296 ms there, with no faults and 1,000 records a second; the chosen rule
took 1,191 ms and 1,761 ms at 1,200 a second.

The shortest gap hardly matters: 2, 5 and 12 ms gave p99 of 956, 947 and 937 ms.

## The mean interval

The chosen rule with other values of `kBatchInterval`: `bench_mesh ferry 500 20 480` at 58f4d32.

| Mean interval | Batches a second | Spread p50 | p99 | Max | Busiest link | Wake-ups a second |
|---|---|---|---|---|---|---|
| 30 ms | 33.5 | 288 ms | 809 ms | 1,361 ms | 5.4% | 93 |
| **50 ms** | 20.9 | 403 ms | 1,145 ms | 1,637 ms | 4.4% | 70 |
| 70 ms | 15.6 | 515 ms | 1,468 ms | 2,135 ms | 4.3% | 61 |
| 100 ms | 11.6 | 657 ms | 1,921 ms | 2,498 ms | 4.3% | 56 |

Longer intervals save nothing on the busiest link, since reminders take the batches' place, and they pass 2 s with only
500 routers. A shorter one passes 5%.

## Letting routine batches wait for a wake-up

We expected that a router which does not wake for each multicast would lose the whole gain. It loses little, because
most batches would have waited anyway.

| Longest sleep | Wake-ups a second | Spread p99 |
|---|---|---|
| none | 187 | 950 ms |
| 10 ms | 115 | 980 ms |
| 20 ms | 84 | 1,055 ms |
| 50 ms | 60 | 1,225 ms |

## How much may be urgent

Urgent batches skip the wait, at a frame and two reminders each. These are single runs of the simulator with 1,200
routers and 60,000 phones, and other small changes lie between the rows.

| Urgent batches a second: routes, news | Storm: reroute p99 | Hard handover p99 | Busiest link | Day: hard handover p99 | Busiest link |
|---|---|---|---|---|---|
| 15, 4 | 960 ms | 1.66 s | 12.9% | 692 ms | 7.3% |
| 25, 4 (chosen) | 920 ms | 1.40 s | 13.1% | 890 ms | 8.0% |
| 25, 20 | 800 ms | 1.38 s | 16.2% | 832 ms | 8.3% |

We expected more urgent news to shorten hard handovers. It hardly did, and it took the storm past its 15%. No row
meets the ordinary day's 5%: the worst five seconds follow the death of a rooftop router with 13 links, whose
neighbours must repair hundreds of routes on top of the usual news.

At 7a8f0f0, six of eight ordinary days (seeds 701 to 708) stay within 4.0 to 4.7%. A count by type of message explains the other two, in points of
the link's worst 5 s. Fewer urgent batches would meet the target, and slow the reroute.

| Seed | The link | Live batches and their repairs | Urgent batches | Pages | In all |
|---|---|---|---|---|---|
| 706 | loses 28% | 3.0 | 2.8 | 0 | 5.8% |
| 708 | has just come back, among failures | 1.9 | 2.8 | 2.1 | 6.8% |

At 6298586 an ordinary day misses by more. These are `day --seconds 60 --seed 902`, one run each. The news itself is 2.4 kB a second on every link, and with
headers, Hellos and probes a link carries 3 to 3.7% before anything fails.

| Design | Busiest link | What else is on it |
|---|---|---|
| As built | 8.2% | The link was cut for 2.4 s. Every batch of that time was sent into the cut, and then again. |
| Urgent batches by multicast | 6.5% | The same, on another link |
| The last batch is not repeated | 6.6% | Route changes after a router's death, 1.7 kB a second, and their repairs |

Neither reaches 5%, and the worst link is a different one each time, so these gains are within chance. Both were left as they were: the first
[slows long repairs](local-repair.md#the-burst-after-a-cut), and the second [costs air](multicast-flooding.md#repeating-the-last-batch). Each was a change of one constant, and has no commit.

## Very large districts

A new phone has no old router to turn its packets, so its claim must cross the whole district within `roam_reached`'s 2 s. With 5,000
routers it did not. The mean interval now falls from 50 ms at 2,000 routers to 25 ms at 4,000; the number of routers stands in for the
number of hops. Single simulated runs of `day --routers 5000`, at 6fab039 and with this change:

| District | Interval | `roam_reached` broken | Lease known, max | Hard handover p99 | Busiest link |
|---|---|---|---|---|---|
| `--phones 36000 --seconds 40 --seed 9`, about 93 hops | 50 ms | 9 times | 1.95 s | 0.63 s | 13.5% |
| | 25 ms | never | 1.34 s | 1.05 s | 15.8% |
| `--phones 10000 --seconds 30 --shape sparse --seed 7`, about 157 hops | 50 ms | 5 times | 2.13 s | 1.44 s | 24.2% |
| | 25 ms | 4 times, and 8 with seed 8 | 2.24 s | 1.53 s | 21.1% |

We expected it to mend both. In the sparse district the far end still reaches a new phone after 2.0 to 2.6 s. The likely cause is that
a hop's 14 ms there are the wait for a wake-up and the repair of losses, with few other paths to outrun them. [Unicast](multicast-flooding.md#long-sparse-districts) now answers that.

## A pocket that heard late

At full size the simulated `storm` breaks `roam_reached`, where 0.2.0 does not. The first guess was the two savings of 43faf9d: locations go half as often, and a routine packet may wait 50 ms instead
of 25. They do slow the flood, but they are not the cause. One run each, on b1c8166 with those constants changed:

| Seed | Locations go | Routine wait | `roam_reached` broken | Gap over every roam, p99 | Lease known, max | Control share |
|---|---|---|---|---|---|---|
| 902 | half as often | 50 ms | 21 | 168 ms | 1.9 s | 10.8% |
| 902 | half as often | 25 ms | 18 | 197 ms | 1.7 s | 11.0% |
| 902 | as often | 50 ms | 14 | 138 ms | 1.3 s | 12.0% |
| 902 | as often | 25 ms | 12 | 143 ms | 1.1 s | 11.1% |
| 903 | half as often | 50 ms | 30 | 1,160 ms | 2.4 s | 15.1% |
| 903 | as often | 25 ms | 18 | 894 ms | 1.3 s | 13.9% |

0.2.0 holds on both seeds, with 0 and 1 roams over 2 s, though its hard handovers are slower: 1.3 and 2.2 s at p99, against 0.33 and 1.5 s.

A trace of seed 902 showed 35 routers behind router 85 getting a location 3 s late. The second guess was that 85 was slow to pull what it had missed from its new next hop.
That was wrong too: 85 had the location on time, and did not send it. There were three causes.

**A rooftop that overdrew its budget.** Router 85 has 14 neighbours. An urgent batch goes to each by unicast, and 14 copies of a full one took 204 ms of the radio's budget.
After the cut it sent five batches a second for 2.6 s, every one full of route changes, which go before news. 0.2.0 had no budget for the radio. A batch is now copied only
if the budget covers it, and is multicast otherwise (20e2a85). Seed 902 then held.

**Lazy locations.** The first guess was a cause after all, on seed 1011. A phone's old router could not turn its packets, so they waited for the flood, which took 2.2 s.
Laziness also saves less than we thought at this size, where payload outweighs headers. These are the mean router's figures in `ferry --seed 902`, from 15 to 30 s:

| Lazy news goes every | Batches a second | Its own frames' share of a 6 Mbit/s channel | Wake-ups a second | Lease known, max |
|---|---|---|---|---|
| 100 ms | 11.2 | 1.79% | 52.5 | 2.36 s |
| 75 ms | 14.0 | 1.85% | 54.4 | 1.98 s |
| 50 ms | 19.7 | 2.04% | 60.4 | 1.37 s |

| Cure | `storm --seed 1011` | Lease known, max: seeds 1011, 903 |
|---|---|---|
| None | broken once | 2.38, 2.20 s |
| A location is not lazy if its old router is out of reach (aff5642) | held | 1.72, 2.43 s |
| **The lazy interval follows the district's span, like the other (98046ee)** | held | 1.26, 1.24 s |

The second needs no flag, and also covers a handover that is lost. A district of up to 27 hops keeps the whole saving.

**A link that the lab overfilled.** In seed 903 the storm leaves one link, which loses 30%, as the only way to 391 routers. For 2 s the probes from one uplink offer it twice what it
carries. We first blamed the queue, for shutting out light flows; a count showed that it dropped only 3 to 8% of their packets. The phones in question had two series of probes each, and lost half of both.
Now and then the thin series lost six in a row, and the check called that an outage, while the other was arriving ten times a second. The check now looks at both (18a6e1e).

With all three mended, `storm` held on seeds 902 and 1085, on 1081 with `--shape compact` and on 1082 with `--shape sparse` (1abf108), and on 903 (6298586).

## Slow processors

`arrivals --slow 40 --seed 1084` still breaks `roam_reached` 5 times in 20,000 (1abf108), and seed 1041 first breaks at a factor of 50. Each is a new phone, probed from a far router, whose
outage ends just after its deadline. Leases then take up to 2.1 s to cross the district, against 1.2 s on quick routers, so the likely cause is the flood's time at each hop. The interval
follows the district's length, but not its routers' lateness. No cure has been tried.

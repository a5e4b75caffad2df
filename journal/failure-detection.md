# Failure detection against false alarms

A reroute has one second, and a cut link gives no signal. Babel's defaults take 6 to 14 s. A district has 3,600 links, a
fifth of which lose 20 to 30% of attempts, so even one false alarm an hour on each bad link is one every five seconds.

## Settings tried

`bench_babel_links`, with `Timing` and `kMostExtraProbes` changed for each row, on the link code of dba492f. The link
loses 30% of attempts each way. Times are median / p99 of 2,000 cuts, and false alarms are counted over 100 hours.

| Hello, ms | Silence, ms | Probes | Dead, ms | False alarms | The same, with no retries | Idle bytes a second |
|---|---|---|---|---|---|---|
| 100 | 420 | none | 382 / 422 | 42,149 | 41,838 | 1,198 |
| 100 | 220 | 3, 40 ms apart | 306 / 352 | 0 | 17,059 | 1,372 |
| 100 | 220 | 5, 40 ms apart | 386 / 436 | 0 | 1,366 | 1,372 |
| **100** | **220** | **5 to 14, 40 ms apart** | **392 / 518** | **0** | **1** | **1,372** |
| 50 | 110 | 5 to 14, 20 ms apart | 198 / 267 | 0 | 3 | 2,729 |
| 200 | 440 | 5 to 14, 40 ms apart | 580 / 706 | 0 | 10 | 693 |

Commit 0b6446e holds the first row, and 30fda59 the 50 ms one. Run again there for 20 hours, they gave the same times and
bytes, with 8,564 false alarms and none.

Hellos alone cannot do it. Probes can, because unicast is retried: one round trip fails 1.6% of the time, where one Hello
fails 30%. They add 15% to a bad link's idle traffic.

Hellos every 50 ms halve the time, but double the idle packets, to 1.1% of a 2 Mbit/s link out of a budget of 5%. They
also leave less room for a process that is scheduled late. 100 ms leaves half of the second for finding a new route.

One link for 100 hours is only 100 s of a whole district, so a zero here is weak evidence. By arithmetic, five failed
round trips in a row have a chance of 1e-9, and a bad link falls silent about once in two seconds.

## What went wrong on the way

- **Five probes assume retries.** A link without them, or with a full queue, fails half of its round trips. The first
  remedy remembered the worst recent silence and let it fade in seconds, which still gave 31 false alarms in 20 hours.
  Following the share of silences that one probe did not end gave 1 in 100 hours.
- **A full queue swallowed the IHUs**, so a neighbour that was heard all the time seemed not to hear us. A router that
  really stops hearing says so, so this check is only a backstop, and now allows 50 probes.
- **Probes locked to a steady flow.** With a packet every 5 ms filling the queue, even 100 probes in a row failed. We
  first took that for chance, and raised the count. Probes exactly 40 ms apart met the queue at the same phase each time,
  and jitter cured it.

## What is left

A link with 200 ms of delay takes 1.4 s to give up. One that loses 50% with no retries still fails falsely about once in
three hours.

## Routers that run late

On an overloaded machine, daemons that waited 400 ms for a core were given up by their neighbours, and the searches and
new sessions added to the load. A late neighbour cannot be told from a dead one, but a router knows when it is late
itself, from the kernel's time on each packet, and the two go together. It now waits eight times its own lateness longer,
up to 0.55 s. The limit was 0.9 s, until the explorer found a loop of 1.06 s: a router woke from a pause and went on using a neighbour that had
restarted meanwhile, and so had lost its feasibility distances. A router that keeps up is as quick as before. The factor was
reasoned, not tuned: the simulator's daemons are never late, and the unit test holds routers up for 180 and 700 ms.

## What quicker detection would buy

The slowest hard handovers in a storm are [roams that a failure follows](trails.md#what-the-slowest-1-really-are), and only an outage under 200 ms
would not count. So we ran the whole router with Hellos every 30 ms, 65 ms of silence and probes 12 ms apart, which notices a cut in about 115 ms.
Commit 6444728 holds it. These are seeds 1001 to 1008 of `storm --routers 600 --phones 3000` in the simulator, with `--full-probes 2000`.

| | Hard handover, p99 | Runs within 1 s | Reroute, p99 | Busiest link |
|---|---|---|---|---|
| **100 ms** | 0.70 to 1.85 s | 1 of 8 | 0.50 to 1.05 s | 4.4 to 5.2% |
| 30 ms | 0.35 to 1.12 s | 5 of 8 | 0.22 to 0.46 s | 5.2 to 6.1% |

It still misses in three storms of eight. It more than trebles the idle Hellos, which would put an ordinary day over its 5%, and a daemon that waits 125 ms for a
core would be given up, which the simulator cannot show. So we kept 100 ms. A design that avoids both costs is an echo that the kernel sends and reflects, only while it
forwards phones' packets. It was not built, since the table shows that it would not be enough.

## Watching the traffic, not the link

Detection was nine tenths of a reroute, and Hellos were most of an idle router's frames. Both can fall only if busy links
are treated differently from idle ones.

| Design | Verdict |
|---|---|
| The radio's count of failed frames | Free on the air, but it must be polled, and exists only on 802.11. Not built. |
| An echo every 20 ms on each busy link | By arithmetic, 3.5% of a 6 Mbit/s channel for each link. Not built. |
| **The kernel notes when it sends and hears nothing** (43faf9d) | No frame while traffic flows both ways, and no timer |

These are single simulated runs with 300 routers, of `day --seconds 30` and `storm --phones 6000 --seconds 32`, in ms. The old
router is 0.2.0's, in the same lab. The new one is b4c8f8c.

| | Seed | Reroute p50 / p99, old | New | Hard handover p99, old | New | Busiest link, old | New |
|---|---|---|---|---|---|---|---|
| `day` | 8101 | 100 / 480 | 50 / 150 | 67 | 67 | 2.7% | 3.8% |
| | 8102 | 150 / 450 | 50 / 100 | 1,136 | 62 | 3.3% | 3.5% |
| `storm` | 8101 | 450 / 860 | 100 / 240 | 1,445 | 784 | 3.8% | 4.8% |
| | 8102 | 440 / 800 | 120 / 380 | 1,102 | 433 | 4.0% | 5.1% |

Of 152 fades in those two days, none took a link down. The first storm broke `roam_reached` 13 times with the new router, and 7 times with the new
[queues](pacing.md) and the old detection. The routes that we traced were in place.

**Traffic that goes one way is the cost.** Its silence means nothing, so each check takes a probe and an answer. In a ferry of 120
routers on shared air, where the lab's own probes are such traffic, checking after 60 ms of silence gave the median router's air 22% of
control, and 95 ms gave 20%, against 14% before. The slowest reroutes of a day were 200 ms with either. We take the day's remaining
misses to be flows of 20 packets a second, or flows whose two directions part, but have not traced each.

**Idle links are slower:** 0.58 s in place of 0.39 s, for half the bytes. Hellos every 500 ms would save more, but a neighbour that has restarted
unheard must be given up within a second.

- We forgot that Hellos also measure loss. At half the rate, a catch-up overfilled a new lossy link by a tenth. They now double
  while that matters.
- Quicker searches met the old loss of a plea that is [taken for an echo](local-repair.md#the-living-taken-for-dead). A plea that has been made
  before is now kept.

## A busy channel taken for a dead link

`generate ferry --routers 120 --seed 301 --channel-kbps 6000` held in the simulator until suspect links were routed round, and then broke
`roam_reached` hundreds of times. We suspected the slower Hellos, the longer routine wait and the probes of one-way traffic. Switching parts off, one
at a time, showed another cause. These are single runs.

| Switched off | `roam_reached` broken | Queue drops |
|---|---|---|
| Nothing | 200 | 29,965 |
| The repeat of the last batch | 103 | 20,470 |
| Alarms for one-way traffic | 169 | 27,060 |
| Routing round suspect links | 0 | 51 |
| All alarms | 0 | 0 |

No link fails in that run, so each of its 30 to 60 suspicions is false. Those that we printed were on links with a mean round trip of 6 to 15 ms, and the
neighbour was mostly heard within 20 ms after. On shared air a frame's wait has a longer tail than RFC 6298's timeout allows for. Each suspicion moves all of
the link's routes to other paths, which take more of the same air, and so cause the next one.

The remedies use the *queue*: the mean round trip less the shortest. They ran on e969dc8, with its newer pacer. The day is
`day --routers 300 --seconds 30 --seed 8101`, whose p99 is the slowest of 67 to 92 reroutes.

| Remedy | Seed 301: broken / drops / roam p99 | Seed 302 | The day's reroute, p50 / p99 |
|---|---|---|---|
| None | 452 / 48,402 / 31 s | 259 / 5,095 / 20 s | 50 / 100 ms |
| One more timeout before a suspicion | 0 / 2,328 / 1.3 s | 2 / 575 / 1.7 s | |
| 4 queues more | 3 / 7,461 / 2.6 s | | 50 / 120 ms |
| **8 queues more** | **0 / 96 / 66 ms** | **3 / 583 / 1.7 s** | **50 / 150 ms** |
| 24 times what the queue has above 3 ms | 70 / 16,697 / 9.6 s | | |
| 8 queues more, and no alarm within 32 queues of a packet | 0 / 0 / 49 ms | 2 / 377 / 1.4 s | 50 / 340 ms |

The last row is the best on shared air, but it slows reroutes on ordinary links too. It was not committed. The chosen
row is near the edge: this channel is almost full, and half the wait is not enough. Seed 302 is overfull in any case. It broke
the promise 265 times before quick detection, and still twice with nearly every alarm ignored.

Still to try: moving only the routes that carry traffic, and moving them back as soon as the suspicion ends.

## What the slower Hellos cost in the tests

- A lost last batch shows only at the next Hello. That is within 100 ms while a link is new or catching up, which is all that
  `RecoversALostLastBatch` tests, and otherwise within 200 ms.
- In the test of wake-ups, 0.2.0 woke 7,447 times when idle and 26,108 times in the storm, against a limit of four times idle, or 29,788. Now it
  is 3,899 and 24,770. A ratio would punish the quieter idling, so the limit is a fixed 28,800.
- After a slow link recovers, catch-up gets 0.297 of it at the 0.05 quantile of 100 seeds, where 0.2.0 got 0.326. The test's limit went from 0.3 to
  0.29, which is looser. Doubling the Hellos throughout changed nothing. Without the repeat of the last batch it is 0.309. Leaving the repeat out only for a congested link
  gave 0.309 too, but the worst seed fell to 0.249, under its own limit of 0.25. The cause is not fully known.

## Three faults that rare runs showed

- **Every daemon numbered its sessions from 1.** Over a slow link, a probe for the last daemon then opened a session with the next. It measured a round trip of 4.2 s from the old clock's stamp, and waited 13 s to ask for a page again.
- **One packet bought a dead link 2 s.** A neighbour that is heard gets 50 probes, and that did not end when it fell silent again.
- **A link that loses 76% looked full,** since its repairs were lost again and again, and the router behind it lagged by 20 s. Going by lost Hellos alone broke the test of a really slow link, whose full queue loses them too. The round trip tells the two apart.
  On a real map with such a link, 2 of 9 runs still have a few leases 5.4 s late, against 8 of 9 with thousands.

[slowest-reroutes.md](slowest-reroutes.md) has the later changes to the checks, and replaces the rule of eight queues above.

## An idle link, measured

`build/bench_babel_links 20` measures one idle link in virtual time, so the figures do not depend on the machine. Times are
median / p99 of 2,000 trials, until both ends agree. Loss is for each attempt, each way.

| Link | Up, ms | Dead, ms | One-way, ms | False alarms in 20 h | Cost changes an hour | Bytes a second |
|---|---|---|---|---|---|---|
| 5% loss | 55 / 203 | 578 / 655 | 570 / 692 | 0 | 0.10 | 580 |
| 30% loss | 70 / 432 | 569 / 656 | 546 / 697 | 0 | 0.00 | 735 |
| 30% loss, 200 ms delay | 1253 / 1627 | 1691 / 1849 | 1861 / 2090 | 0 | 0.15 | 1039 |
| 30% loss, no retries | 401 / 2780 | 774 / 958 | 753 / 1079 | 2 | 0.00 | 756 |
| 50% loss, no retries, 100 ms delay | 2115 / 8236 | 1160 / 1276 | 1277 / 2067 | 97 | 0.80 | 1302 |

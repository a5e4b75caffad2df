# Late daemons in a storm

**The problem.** On 1,200 real daemons, a storm with NAT [broke its promises thousands of times](bugs/storm-on-a-full-machine.md#with-nat). Two rules turned a daemon's lateness into an outage. Both are mended, but **storms on a full machine still break promises.**

Each cell is one run of `bench/full-size storm SEED --tail 3` on 32 cores, for seeds 8101 and 7101. The machine was full: in the last two rows, where it was read, a daemon waited nearly 1 s for a core, which voids a run.
Each row had a machine of its own, and the first's was the slowest. The first two carried a tracing patch, and the last has other changes too. So the rows show a direction and not a size.

| Build | `roam_reached` broken | `kernel_over_pace` | `mesh.pace_cuts` | Every roam, p99, ms |
|---|---|---|---|---|
| Before | 13,178; 1,270 | 269,460; 21,604 | 529; 210 | Infinite; 812 |
| A late neighbour is no queue | 1,249; 245 | 2,302; 2,375 | 0; 3 | 1,376; 630 |
| And the kernel times unknown flows | 430; 6 | 1,764; 1,660 | 0; 0 | 1,141; 319 |

It also shows on four cores, in under three minutes: `generate storm --routers 200 --phones 30000 --seconds 31 --seed 7101`, run under `taskset` with `--engine procs --tail 4 --reroute-probes 0`. The first change took that from 979 breaks to 2.

## A late neighbour looked like a full queue

A throwaway patch logged every fall of a pace with its reason. One rule made 97% of the fall, counted in halvings: an echo was lost, and the next one's round trip was 50 ms longer than its wait explained.
That rule is for a queue which was there before the first echo. But a round trip includes the neighbour's daemon, and answers came 100 to 850 ms late. Links with empty queues fell to a fifth of their rate, and rose only slowly.

A hidden queue lengthens every round trip, so the rule now goes by the least one. The answer also says how long the neighbour kept the echo, since a link that is first used in a storm may never have had a prompt one.
The same change stops a full queue on the way back from cutting the pace. `pacer_test.cpp` has a test for each.

| Wrong guess | What the trace showed |
|---|---|
| The sender's own delay | It had been mended, and the cuts went on. |
| Control's share lingers after a burst | It was 13 to 19% while packets were dropped, near what the links really carried. |
| The brake on unanswered echoes | It was on for 2 to 4% of the drops. |
| The sparse lane is dropped on an estimate | After the change, the links that dropped most were 80 to 92% full. |

## Each stall began a flow's wait again

In a split, a router listens for half a second to tell an old call from a new flow. It timed packets as it read them, so a stall looked like a pause. It therefore began again after each stall of 100 ms, and so did the second for which a packet may be held.
A daemon that was always that late never let a new flow out. A stall that fell just short of being noticed did the opposite, and reset an old call.

Packets now carry the kernel's time, and a silence counts only once all earlier packets have been read. The router begins again only if copies were lost, or the phone had not been heard at all. Borders that are asked late still get 0.6 s to answer.

| A simulated router that runs for 10 ms at a time | Before | After |
|---|---|---|
| `new-call-beyond-a-split-at-a-starved-router` | Loses all of its 3 s | Loses 0.4 s |
| `call-crosses-a-split-to-a-starved-router` | Is reset | Waits |

`explore --exits` failed 27 seeds of 2,500 with this change, and each of those fails without it too.

## What they cost

Simulated `rush --routers 100 --phones 2000 --seconds 30`, on seeds 9201 and 9202. The second change moved none of these figures.

| The first change | Every roam: p99, worst, ms | Calls' delay, p99, ms | Goodput, kbit/s |
|---|---|---|---|
| Without | 27, 69; 27, 37 | 69; 67 | 598; 717 |
| With | 27, 87; 26, 39 | 69; 67 | 620; 721 |

Calls lost under 0.02% either way.

## What is left

- **The last breaks** are nearly all new connections of phones that had just roamed. The first of each run ended 2.5 and 2.9 s after its roam. They are not traced. A wait of a second for the borders leaves a late daemon little of the two that are promised.
- **The burst of work** has no one cause. In a profile of 200 daemons, no function of the daemon took over 3% of the samples.
- **Loops** were most likely replays. The nine that were looked at were each for one phone, and spanned its roam. On real daemons the lab cannot mark a replayed packet, so one that crosses a link again counts as a loop.
- **Simulated `storm --seed 5306 --seconds 60`** really fills a link: phones take 76 to 81% of it and control 15 to 20%. It held every promise with and without the first change, with a p99 of 2.0 and 1.0 s. Neither run cut a pace, and earlier runs gave 0.55 to 2.4 s.

## A second attempt, which did not end it

`generate storm --routers 150 --phones 12000 --seconds 31 --slow 80`, simulated, one run each. A throwaway patch logged every review of a phone's flows.
The busiest routers take about a second for each turn, so anything that needs two turns is late. Three rules still began a wait again at each turn:

- A phone that had not been heard in its first half second was listened to afresh at every stall. That now happens once, from the kernel's time of its first packet.
- A stall of 0.5 s made any guess begin the search afresh. That now needs a silence of the phone's that long.
- A second greeting, and the deadline of a held packet, went by the daemon's time and not the kernel's.

| `roam_reached` broken | 7101 | 7102 | 7103 | 7104 | 7105 | 7106 |
|---|---|---|---|---|---|---|
| Without NAT: the first three before, the last two after | 50 | 0 | 0 | Not run | 0 | 27 |
| Before | 648 | 111 | 421 | 256 | 692 | 1,246 |
| After, with the borders' copies of calls | 520 | 354 | 282 | 259 | 855 | 892 |

That is no clear gain: seed 7102 gave 354 to 765 over three small changes. The two scenarios with one starved router each went from 8 failures in 20 seeds to none.

**What is left** is the design: a new datagram flow waits for a handover or the borders' word, and in a split for the test of rhythm, and a daemon must then release it.
A deadline in the kernel should end that, but would move quiet calls, so it was not built. A safer form would put the [copies of calls](bugs/quiet-call-moves.md) into each border's kernel, and let an overdue guess out unless it is another border's.
It would still move flows that are too young to have been copied.

## A third attempt: probes were most of it

Half of the breaks were of packets *to* phones, which no exit holds, and most were at two or three routers. So a throwaway patch counted where such a router's time went. Half went on frames to phones.

| Cause | Fix | Test |
|---|---|---|
| A frame that was read over 0.2 s late drew a probe. Its answer was read late too, and drew another. | An old frame draws one only if a route is in doubt. | `Probed.AnAnswerThatIsReadLateDrawsNoFurtherProbe` |
| A stall and a pause of the phone's began the search again. So did the loss of a border. | Only the kernel's sign of a return does, or a border that comes into reach. | `Silence.OfAPhoneInAStallBeginsNoSearchUnlessItHasComeBack`, `Silence.OfABorderThatIsLostBeginsNoSearch` |
| Once a border was lost, each phone that had sent it a datagram in three minutes was probed every second. | Only one that has sent on the flow since is. | `Waiting.HasNoPhoneProbedForADatagramFlowThatIsNotInUse` |

The same storm, one run each. Each row has the fixes above it, and other changes of those hours. Any change moves a count by a hundred or so. The last three seeds were first run after the fixes.

| `roam_reached` broken | 7101 | 7102 | 7103 | 7105 | 7106 | 7111 | 7112 | 7113 |
|---|---|---|---|---|---|---|---|---|
| 36c131dd | 386 | 249 | 281 | 1,049 | 1,051 | 6 | 729 | 0 |
| The first fix | 248 | 20 | 28 | 625 | 730 | | | |
| The second | 222 | 32 | 31 | 311 | 677 | | | |
| The third | 279 | 13 | 7 | 0 | 68 | 0 | 247 | 0 |
| That, without NAT | 11 | 0 | 0 | 0 | 0 | 0 | 7 | 0 |

**Wrong guesses,** on seed 7102, which then gave 232. With no search ever begun again it gave 580, or 288 with a deadline of 1 s from the arrival too. With guesses that cost no time it gave 197.
The third fix had [been tried before](cost-of-0.5.1.md#a-storm-among-starved-routers), while other probes hid its gain.

**Cost.** A datagram flow that is idle when its exit is lost may begin its 35 s again, until it next sends.

**What is left.** On 7101, two routers take 0.7 s for a turn. A phone is delivered a turn late, and a second's wait for the borders and one more turn then pass the 2 s. Seed 7112 was not traced.
The deadline in the kernel was again judged on paper and not built, since it would trade late flows for moved ones.

# What a storm does after its cut

**The problem.** At 3797d3bf a full-size `storm` on real daemons broke `roam_reached` at its cut, and we blamed the full machine. Two things showed that this was only half of it.
The simulator, which has no processor, broke it 17 times on the same seed. And the first profile that covered the cut had one function at the top, where the ferry's had been flat.

All figures are for seed 56103, whose cut runs through the ferry's terminal, unless a row names another. [Benchmarks](../docs/benchmarks.md) has fresh seeds.

## Three looks through the whole table

`perf record -a -g` hung at full size until it had `--no-bpf-event`, since it asks about each of 1,200 daemons' programs. These are cores of 32, from one real run each.

| Cause | Change | Before | After |
|---|---|---|---|
| Every 2 s, each router compared the logs of absent routers with a neighbour. Both read all 60,000 locations for a checksum, and sorted them. That went on for as long as the split did. | The table keeps each router's sum as locations come and go. | 0.9 (seed 57001) | 0.03 |
| Each batch that followed a lost route read the table for locations that had not been flooded: 14,000 times in a simulated cut, most of them in the second in which retractions spread. | The flood notes those few as they come. | 1.3 for 4 s | 0.15 |
| Every 50 ms, each of 630 lost routers had its heirs looked up again. | Only a router that has just been lost, or whose heir has, is looked up. | 0.54 for 3 s (57001) | 0.23 for 4 s |

The simulator's counters had shown none of this. They count wake-ups, frames and allocations, and a look through the table is one of each.

## New flows waited for one lost border after another

A new flow tours its phone's listed borders, and a border that has gone out of reach stays on the tour until five probes have gone unanswered, since its daemon may only be restarting.
So flows waited 0.85 s for the retraction, and then 0.5 s for the probes. The borders beyond a cut are retracted up to 0.2 s apart. Each was the best for a moment, was listed, and got its own 0.5 s.

These are simulated seconds 22 to 29 (`bench/cut`), with 2,047 sampled roams. Each row adds to the one above.

| Change | `roam_reached` broken | Roams over 50 ms; over 400 | Frames dropped by full queues |
|---|---|---|---|
| Before | 2 | 186; 74 | 1,719 |
| A listed border is probed from when a hail misses it. | 1 | 146; 50 | 914 |
| A border that a hail has missed is not chosen as the next best. | 0 | 111; 36 | 0 |

On real daemons the breaks were 178 and 1,280 in two runs before, and none, 57 and 32 in three after. All five were void, and the 57 came as the host took a third of the machine.

| What failed | Why |
|---|---|
| Asking about every border at every turn while hails were about | It took 0.4 cores at the cut. They are now asked only when a hail or an answer has come. |
| Taking "hailed, with no lead" for missed | A router had died beside the border 0.2 s before the cut. The answer to that hail left a lead for 2 s, which hid the next hail, and two or three phones still broke the promise in the whole simulated storm. A border is now missed if its latest hail has no answer. |
| Having every router probe all its near borders | Not built. It would be 130,000 frames in the worst half second. |

## Roams across the cut waited for the flood

The old router of such a roam has no heir in reach, so the only notice is the one to the border. A router sent one of those a second, and passed on 15, since they had been extras beside a true notice.
A phone that crossed at the terminal therefore waited 260 ms for the flood. Such a notice now always goes, and a router passes on 150 a second while its link has slack.

| Whole storm, simulated | p99 over every roam | Hard roams' p99 | Notices to borders |
|---|---|---|---|
| 3797d3bf | 75.9 ms | 262 ms | not read |
| With the changes above, but for the latest hail | 56.5 ms | 247 ms | 1,175 |
| And these notices | 45.9 ms | 136 ms | 1,587 |

Each row is one run, and the second and third differ only in the notices. The final daemon held every promise on this seed, but its p99 was 94 ms, and 905 ms for hard roams.
That was not traced, and may be the event below.

The first guess was that these roams waited for a new connection's tour. But the lab probes a phone that has no connection from its nearest border's own address.

## What stands in the way

- **On real daemons this seed's p99 is one event.** A router that carries the whole terminal dies 0.22 s before the cut. In the simulator its neighbours notice after 70 to 85 ms, and routes are mended 50 ms later.
  On a full machine that silence passes 200 ms, and then counts against every roam of the second before it: 19 of the 20 slowest, for a p99 of 418 ms. Ordinary roams had a p99 of 41 ms in that run.
- **The cut still fills the machine.** Daemons take 17 to 19 cores and frames 11, for about 4 s. No function has over 0.4 cores. The next are BLAKE2s, decoding batches, `malloc`, and laying the table's rows out again as lists of exits grow (0.5).
- **A virtual machine's host decides single runs.** The same seed and nearly the same build gave 1.4 s when the host took 7 to 11 cores during the ferry.

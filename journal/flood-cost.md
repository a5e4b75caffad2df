# What a flooded location costs

**The problem.** In `churn` every router takes 12,000 locations a second, and hears each from about four neighbours. A profile of c1d09e1e gave the flood about 45% of a daemon's processor time there, and a
quarter in `ferry`. Most of that was waiting for memory. The targets were a quarter of 0.4.0's time in `churn`, and a third in `ferry`. **The changes here reach neither.**

## Method

`bench/router_cost.py` runs 16 real daemons, with NAT and two borders. By `bench/ghosts.patch` each stands for 74 more routers, which have only a route and a log of locations. So it sees 1,200 origins, the whole flood, and the true local rate of roams.
Ghosts have no leases and add no hops. Borders are left out of the mean. Builds ran at the same moment, on the same four cores.

The machine had four times as many runnable tasks as cores, so **the lab called nearly all these runs void**, and some broke promises, with every build. They show processor time, and say nothing of gaps. One build's figure varies by a tenth
from run to run, so only those of one run are compared. A first series, with 30 daemons a build, was given up when several of its runs collapsed.

## Each change alone

Each row is measured against the row above, on seeds 95, 96 and 97. Before the first, a daemon took 42 to 45 ms a second in `churn`, and 11.5 to 14.1 in `ferry`.

| Change | `churn` | `ferry` | Price |
|---|---|---|---|
| A batch is decoded once, and handled in passes | −22, −18, −22% | −16, −18, −18% | A copy of the next hops, at two bytes a router |
| A busy log is compacted less often | −4, −8, −7% | −12, −8, −3% | 0.55 MB after twice `churn`'s rate. The sweep trims the logs again. |
| The reader stays in registers | −2, −5, 0% | +1, +1, −1% | Within the noise |
| One announcement for a phone that has been heard, not four | −6, −2, +3% | −1, −2, +2% | Likewise; but `churn` has 13 to 25 fewer wake-ups a second, and 26 to 30 fewer frames to phones |

**Passes.** A batch used to be decoded run by run into records of 64 bytes, and the useful runs were then decoded again. Each run looked into four tables, one miss after another. Now it goes into flat arrays first, and each pass asks
for the memory of the next, the kernel's host table included. A location under 3 s old is passed on from its log with no look at the table, since it would be sent even if it were superseded.
The wire is the same. Simulated `churn`, `storm` and `split` on 60 to 100 routers gave identical reports before and after.

**Compaction** looks up every entry of a full log. With a sixth to a third of spare room, that was four to seven look-ups for each location taken. The room now grows with what the last compaction dropped, and fresh entries are not looked up.

**Announcements** are repeated for a phone that has no key yet. One that has sent a frame has its key. On Linux's own Wi-Fi stack, the seven tests of an answer after each roam still pass.

In those three simulated workloads, the gap's p99 went from 18.4, 49.7 and 18.9 ms to 18.7, 37.2 and 19.3, and its worst from 187, 350 and 29 ms to 182, 124 and 29. That is one run each, with other changes between.

## Against 0.4.0, and what is left

Times are ms a second. The later seeds also have the first savings of an idle router's wake-ups.

| Seed | `churn`: 0.4.0, and now | `ferry` | Gap, p99 and worst, ms |
|---|---|---|---|
| 101 | 48.1, 37.3 | 14.6, 11.5 | void |
| 102 | 35.0, 25.5 | 12.2, 9.8 | 40 and 44, then 43 and 46 |
| 103 | 38.6, 28.6 | 12.3, 9.5 | 55 and 102, then 68 and 99 |
| 121 | 42.8, 31.8 | 12.8, 9.4 | void |
| 122 | 43.2, 31.8 | 13.7, 10.6 | void |
| 123 | 43.1, 32.0 | 13.3, 10.3 | void |

That is three quarters of 0.4.0's time in `churn`, and nearly four fifths in `ferry`: four and five times the estimated floors of 8 and 2 ms. Each run probes 200 roams, so its p99 is two of them.

To see what [keeping roams local](local-roams.md) could still save, the ghosts' rate was cut, with the table full. Four builds at once overloaded the cores, so these are rough. Seeds are 111, 112 and 113.

| | `churn` | `ferry` |
|---|---|---|
| 0.4.0 | 46.7, 44.7, 53.0 | 16.1, 13.9, 15.8 |
| Now | 43.0, 43.1, 42.0 | 12.2, 11.5, 10.5 |
| With 30% of the ghosts' roams | 32.6, 31.5, 29.0 | 10.7, 10.1, 9.3 |
| With none | 22.2, 25.7, 24.0 | 8.3, 10.1, 7.9 |

So the flood, with its frames and repairs, is still 40 to 49% of `churn`, and 12 to 32% of `ferry`. Local roams would save at most about a quarter and an eighth, before their own cost.
**Even with no far flood, a daemon takes half of 0.4.0's time.** The rest is some 200 wake-ups a second at 100 µs each, with cold caches, spread over the kernel and every part that is polled.

## Wrong guesses

- **That the first version gained nothing.** Only one of the two builds was being profiled, and `perf` costs a daemon 15%.
- **That decoding is cheap once it is in one loop.** A third of that loop was spent copying structs that had just been written field by field.
- **That a roam has many frames to share.** A count over 9,085 roams found 1.3 handovers for each, and under 2.5 frames of letters. The old router's answer and the flow set go the same way at the same moment, and so already share a frame.
  The handover goes the other way, and cannot carry the set. To make two handovers share a frame, one would have to wait, which is the gap.
- **That NAT and flow sets had added much.** With 30 daemons a build, c1d09e1e took 2 to 8% more than 0.4.0 in `churn`, and from 3% less to 8% more in `ferry`.

## Considered, and not built

| Idea | Why not |
|---|---|
| Records of fixed width, so that other neighbours' copies are skipped unread | Nearly every run has one record, and its head must be read for the mark. So it would save under half of the decoder's 4%, for 7% more bytes (*est.*). |
| Huge pages for the heap | Tried once by glibc's tunable: −7% in `churn`. So part of what is left is a virtual machine's page walks. Memory would come in steps of 2 MB. |
| Parity for batches | There is a repair for every two batches, at two frames and two wake-ups each. But bad links lose a quarter, so parity would have to add half to every link (*est.*). |
| Slower batches, or requests that wait for a batch | Lazy locations [broke a storm](batch-timing.md#a-pocket-that-heard-late), and [borders wait for each roam](border-speaks-first.md). In `churn` batches are full anyway. |
| No third probe from the old router | One wake-up a roam. But it finds a dozing phone when hostapd has not obeyed the order to clear it. |

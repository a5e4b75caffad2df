# Measuring roams outside the lab

**Problem.** A model that tried 0.5.1 as a new operator could not say whether roaming had met its target: no metric counted
or timed roams, and nothing kept totals. A pilot could neither pass nor fail.

**Decision.** The new router times each roam until the old one confirms. Each router keeps its own daily totals, with the
time that they cover. `report` collects them by a survey's wave, and `tidemeshctl` sums them.

## Against the probes

In the simulator, from `tidemesh-lab generate NAME --routers 60 --seconds 45`:

| Workload | Roams: counted, real | Unconfirmed | p50: own, probes | p99: own, probes |
|---|---|---|---|---|
| `ferry` | 1,771, 1,771 | 0 | 9.2, 7.2 ms | 25.8, 19.5 ms |
| `day` | 693, 694 | 7 | 9.5, 7.3 ms | 24.8, 19.5 ms |
| `storm` | 1,845, 1,980 | 491 | 9.2, 7.1 ms | 27.9, 42.6 ms |

`storm` misses the aim of 25% or 10 ms. A quarter of its roams have no time, and the slowest are likely among them. On six real daemons,
`routers-time-roams-as-probes-do` counted 60 of 60, with p50 9.3 against 7.7 ms and p99 62 against 54 ms.

The lab reads only the daemons that run at the end, so it lacks the counts of those that died. Among 1,200 simulated routers
(`bench_survey 1200`, with made-up totals) a report takes 1.3 to 2.1 s, and 64 kB of the busiest link.

## What was wrong at first

- **Unconfirmed roams counted as the slowest.** That seemed the safe side. But in `day` on 60 routers 7 of 693 were unconfirmed, and
  in `storm` 414 of 1,845, nearly all off a dead router or across the cut. So p99 read as over 10 s, where the probes
  gave 19 and 23 ms. They are now a figure of their own. The price: a roam that really fails shows only there.
- **A phone that moved on first counted the time that it had stayed,** as the lab counts it. Off a dead router that is the whole
  stay, so `storm`'s p99 read 8.4 s. Such a roam is now unconfirmed.
- **Steps of 10, 20 and 30 ms** put `ferry`'s p99 at 28.5 ms against the probes' 19.5. Steps at 15 and 25 ms were added.
- **Timing from the sighting that takes the route** would hide a paused router, which discards old frames and probes again. The
  clock starts at the visit's first sign, by the kernel's timestamp. This was seen in the code, and a system test pauses a router.

The figure is an upper bound where daemons are slow: with one of six slowed 400 times, p99 read 240 ms against 97 ms,
since packets turn before the old router's answer has been read.

## Options that lost, by reckoning only

| Option | Why not |
|---|---|
| Distinct MAC addresses, by a HyperLogLog sketch at each router | For 3% error each row needs about 400 bytes that do not compress, or 480 kB for a report. New leases are exact, add up, and take two bytes. A phone that returns after its lease counts twice. |
| Counting bytes in the BPF programs | It adds work to every packet, and the access interface already counts them. |
| Copying totals to neighbours | A new way to spread data. A report names the routers that it lacks instead. |
| Local days | Routers need not share a time zone, and days of 23 hours would show as gaps. |
| Saving every minute | 15 times the writes, to shorten a gap that is stated anyway. |
| Dropping days by their date | One start with a clock years ahead would erase all 35. The day that was written longest ago goes instead. |

# Keeping short roams local

**The first design, which is not in the daemon.** [A simpler one](far-roams.md#local-roams) is. It cuts the locations that a router takes to under a third when nothing fails, but lengthens a full-size storm's slowest roams.
The code, its tests and its argument against loops and black holes are in `bench/alternatives/local-roams.patch`.

## The problem

Every router takes every roam, though a roam changes the next hop at only 42 routers of 1,200, and 82 of 5,000. In `churn` the flood is half of
a daemon's processor time, and at 5,000 routers it would fill every link.

## Two designs, counted

The patch's `roam_audience.py` replays a scenario's roams on its graph. Cells are the locations that the mean router takes, as a share of all roams, on seed 3401.
The days are an hour of 6,000 phones. `ferry` and `churn` end before any phone has stood still for 5 minutes, so the days are the fair long-run figure.

| Rule | `churn` | `ferry` | Day, 1,200 routers | Day, 5,000 |
|---|---|---|---|---|
| Beyond 8 hops, pass the log on every 4 s, without what is superseded | 98% | 95% | 96% | 95% |
| Every 30 s | 46% | 88% | 93% | 92% |
| Every 300 s | 29% | 83% | 72% | 69% |
| A second log for 4 hops, and a flooded base | 15% | 9% | 22% | 18% |
| For 6 | 18% | 16% | 26% | 18% |
| **For 8** | **21%** | **22%** | **30%** | **20%** |
| For 12 | 32% | 36% | 41% | 25% |

Holding one log is less code, and was not built. It helps only phones that roam within the hold. Worse, every far run would skip, so no far router would ever
vouch, and the newer location could be a whole hold behind the skip: versions would fall.

With 8 hops a path grows by 0.04 hops on average, 1 or 2 at p99, and 12 at worst. Four hops count better, but make that 0.11, and the lab's two-hop roams
over lossy links would not be within half of it. We did not simulate 4 or 6 at full size.

## What the first sketch got wrong

The sketch was: flood when the phone is 6 hops from its base, or the base is lost. These holes were found on paper, before any code.

- **The base is not the only router that tables name.** A router near the second stop may never hear of the third. So the phone's router must watch every stop, and the handover's answer
  carries them. That made the radius a matter of path length alone. Flooding everything whenever any near router is lost needs no list, but floods most of the table in a storm.
- **Skipping is unsafe in a local log.** A doubt ends after 15 s because the newer location must have come by then. A local one may never come. So logs keep every roam until a
  flooded location beats it, and a base lasts 16 roams.
- **A detour can leave the vicinity.** Its routers lack the log, so host routes would be held for good. Carrying the log along on demand needs state in each of them. Instead the router that holds asks for a flood.
- **A dead router's roams would never spread.** Spreading them at once is worse, since a location at a lost router is not installed, and far packets would stop coming to where the phones reappear. They spread after 30 s.
- **A flood must keep the version.** A new one could beat a roam in the same tick.

## What measuring changed

- **The asked-for flood came by batches.** On `storm --phones 12000 --seconds 40 --seed 3402` the worst gap was 859 ms, against 426. A notice now takes it to the asker. That gap was not traced, and this change was not measured alone.
- **The vicinity went by the true metric.** A feasible neighbour's advertised metric is lower, but its true one need not be. On `storm --routers 400 --phones 8000 --seconds 34`:

| Every roam, p99 and worst, ms | Seed 3411 | 3413 |
|---|---|---|
| `local_hops = 0` | 126; 916 | 57; 188 |
| By the true metric | 134; 932 | 78; 170 |
| **By the advertised metric** | 114; 905 | 48; 158 |

Those districts were too small to show what followed. This is the default `storm`, seed 3401, with one run in each row. Every promise held in all three.

| | Every roam, p99 and worst, ms | Reroute, worst | Host routes held; records pulled, for each router | Busiest link |
|---|---|---|---|---|
| Every roam flooded (160deecf) | 253; 1,268 | 1.25 s | 0; 9 | 13% |
| By the advertised metric | 368; 2,327 | 1.75 s | 768; 4,776 | 17% |
| **The patch**, with the next three changes, which were not measured apart | 485; 1,393 | 1.75 s | 42; 3,496 | 25% |

- **Most held routes were flooded ones.** A location that is flooded late has an old version, so we think it was skipped as soon as it was superseded, and its log was then in doubt everywhere. A log's last 1,024 now wait out the 4 s.
- **A request named a stretch of the log,** and so flooded old roams too, and then their successors. It now names records.
- **Detours pulled whole logs of roams,** since a discount made their routers seem near. Nine pulled records in ten were roams. A router whose metric is discounted no longer begins to take one.

## What it gains

Simulated, for the mean router from the first roam that it hears, with `local_hops` 0 and then 8. Each pair is one run. Processor time and wake-ups were not measured.

| Workload | Locations taken | Batches; repairs sent | Control bytes a second | Every roam, p99 and worst, ms |
|---|---|---|---|---|
| `churn --routers 600 --phones 15000 --seconds 48 --seed 3415`, before the last four changes | 76,137 to 23,994 | 900; 233 to 864; 133 | 8,714 to 5,687 | 22; 252 to 20; 232 |
| `ferry --routers 600 --phones 15000 --seed 3418` | 9,824 to 2,810 | 925; 125 to 855; 121 | 3,967 to 3,079 | 21; 294 to 21; 281 |
| `split --routers 400 --phones 8000 --cut-seconds 60 --seed 3417` | 6,786 to 4,258 | 1,846; 270 to 1,737; 264 | 3,670 to 3,467 | 26; 220 to 26; 237 |

Every promise held in these. The storms of 8,000 and 12,000 phones broke `no_long_loop` for wrapped packets, with either setting.

We expected frames to fall with records. They hardly do at these rates: renewals and far roams alone keep batches at their pace.

## What is left

- **The storm's tail.** The likely cause is in the design: a long detour lacks the local locations, and they cross it only after the route is back, on the fullest links.
  A router could flood as soon as it is asked for a new seqno. A bypass that carries wrapped packets would need no locations on the way. Neither was tried.
- **Slower batches** for news that nothing waits for, to turn fewer records into fewer frames.
- **Full-size `churn` and `ferry`, 5,000 routers, and real daemons' processor time** were not run.
- **The tests must be run again.** Before the last three changes, `explore --local` passed 1,100 seeds without NAT, and 498 of 500 with it; the two fail with `local_hops = 0` too.
  A base that dies, reboots, restarts or is cut off was survived in the simulator and on real daemons, by earlier builds.

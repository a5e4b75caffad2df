# A budget for the lab's probes

**The problem.** The lab measured two things badly. A storm gave under 100 reroute samples, so its p99 was its maximum, and background probes rounded them to 50 ms. On a shared channel
[the probes filled the air](bugs/k22-full-channel.md), and broke the promise that they were checking. The only budget was a count of roams for each uplink.

All runs are in the simulator. "Before" is 27c2bcd5.

## Shared air

`ferry --routers 120 --channel-kbps 6000`. Cells are violations of `roam_reached`, and the p99 over every roam.

| Probes | Seed 302 | 303 | 306 |
|---|---|---|---|
| Before | 435; never | 529; never | 1,329; never |
| A budget for each link and each router's air. Beyond it, a short lead, and 140 ms between probes that arrive. | 0; 1,160 ms | 362; never | 1,043; never |
| That, with three more savings | 0; 27 ms | 0; 41 ms | 0; 110 ms |
| **The budget alone again,** with the daemon of bbabffc5 | 52; 5,400 ms | 854; never | 1,247; never |

**The three savings were taken back,** since each made the lab [see less](replaced-cases.md). So this run breaks again, under the load of its probes.

The three were not timed apart. Background series went at 5 a second when there was no fault to time. The second half of the sample was drawn outside the busiest 30 s. A roam that was 3 s overdue
ended at its next arrival. Otherwise it is probed until it has a steady second, which full air never gives, so the overload feeds itself.

We had guessed that the budget would be enough. It cannot be, since it only withholds extra probes. On seed 306 a mean probe from an uplink takes 755 µs of the busiest router's air, so 1,300 a second fill it, and the least
probing of 2,000 roams comes to about half of that. Its 110 ms is probably still partly the lab's doing.

| Option | Verdict |
|---|---|
| Sample fewer roams, or only those that fit | Not built. It would leave out the crowd's roams, which are the subject. |
| Slow the probes when queues grow, during the run | Not built. A worse router would get an easier test. A plan made from the scenario is the same for every router. |
| A fixed 180 ms between probes | Not built. One loss by chance would read as a silence of 360 ms. |

`ferry-on-a-full-channel` has 30 routers on 1.7 Mbit/s. With the savings it still broke on two of three seeds, where control alone took over 70% of the busiest air. At 2.5 and 3.5 Mbit/s all three seeds held; one broke before.

## Reroutes

Probing all background series every 10 ms would mend the rounding but add no samples. So the lab now aims short series across each fault that it knows is coming.

| `storm --seconds 32` | Reroute samples | Their p99 | Every roam, p99 | Hard roams, p99 |
|---|---|---|---|---|
| 1,200 routers, 6,000 phones, seed 1301: before | 92 | 320 ms | 270 ms | 697 ms |
| `--reroute-probes 0` | 70 | 340 ms | 243 ms | 397 ms |
| With reroute series | 585 | 310 ms | 237 ms | 410 ms |
| 400 routers, 4,000 phones, seeds 1301 to 1303 pooled: `--reroute-probes 0` | 67 | 180 ms | 90 ms | 154 ms |
| With reroute series | 573 | 160 ms | 79 ms | 153 ms |

Traffic is how a router notices a dead link quickly, so these series may flatter handovers near a failure, by an eighth at 400 routers, and hardly at all at 1,200. Quote a storm's handover gap from runs with `--reroute-probes 0`.
For the same reason districts of under 100 routers, which is where tests and the explorer run, get none by default.

0.4.0's daemon can be measured in the same way, on a `--no-nat` scenario. It lacks two keys that the lab writes, so put it beside a copy of the lab as `tidemeshd-0.4.0`, with this as `tidemeshd`:

    #!/bin/sh
    sed -i '/^nat /d; /^inbound_from /d' "$2" && exec "$0-0.4.0" "$@"

A returning link gets no such series, since routes may take 30 s to move onto it. Calls and background series still sample those.

## A link that the least probing fills

Full-size `storm --seed 5306` once had a p99 of 0.55 s, and [later broke promises](slowest-roams.md#small-storms-hid-a-collapse). We suspected reroute series, shares, windows and sleeping routers.
It broke before the last three came, and breaks without the first. So we counted every packet that was offered to the crowd's link, by its series.

The link carries 1.2 to 1.35 Mbit/s after retries and control. Calls took 0.3. But a light series went back to 100 probes a second after two losses, where the budget counted 30.
So sampled roams alone offered 1.9 Mbit/s, against a budget of about 0.8, and the link stayed full for 6 s. A trial probed a roam as on shared air wherever light probes alone overdraw a link's budget.
**It is not in the lab** (`bench/alternatives/sparing-probes.patch`): it makes a failing seed pass by lightening its workload, and a slow roam is no longer probed every 10 ms.

| Probes | Sparing roams | Most offered | Violations; p99 | With `--reroute-probes 0` |
|---|---|---|---|---|
| Before (bc806338) | 0 | 2.96 Mbit/s | 2; 2.8 s | 5; 3.7 s |
| Sparing beyond half of the budget | 1,316 at most | 2.20 | 4; 3.5 s | Not run |
| Sparing beyond the budget | 764 | 1.86 | 0; 0.93 s | Not run |
| The same, a few commits later | | Not counted | 0; 1.7 s | 0; 2.4 s |

Each cell is one run. **Fewer probes did worse in one, so chance still decides much.** Calls, arrivals and the first probes of each roam overfill the link by themselves.
The run of 0.55 s was not repeated. It sampled other roams, and may have been lucky.

A small case is clearer: four routers, with every roam sampled across 1 Mbit/s that loses a fifth. These are p99s on three seeds.

| Roams a second | Before | After |
|---|---|---|
| 50 | 7 ms | 7 ms |
| 70 | 58 to 85 ms | 7 ms |
| 90 | 0.2 to 1.1 s | 7 ms |
| 110 | 4.3 to 6.4 s, with 8 to 75 violations | 7 ms |

## The series as built

| Series | For | From | Sent |
|---|---|---|---|
| Handover | 2,050 roams, at least half from the busiest 30 s | The phone's uplink; one in five from a random router | Every 10 ms, starting 50 ms before the phone leaves, or 450 ms from a random router. They stop once they have arrived for over 1 s. After 2 s without delivery they thin out. |
| Arrival | Every association and new address, both ways | A random router, the uplink, or the router just left | After 300 ms, and then every 200 ms until one arrives |
| Stay | Every phone, now and then; a quarter go upstream | A random router | As above; 150 series a second in all, and at most one a phone in 2 s, on average |
| Restart | Two phones of a router whose daemon restarts, and ten at a time at most | The uplink (both ways), or one random router | Every 10 ms, from 300 ms before until 5 s after, or until the phone moves |
| Reroute | Phones that stand still behind a link or router as it fails for longer than a fade, if there is a way round | The uplink (both ways), or a router a few hops away | Every 10 ms, from 400 ms before until one arrives 400 ms or more after |
| Background | One phone for each 8 routers, up to 32 | The uplink (both ways), or one random router | 20 a second |

Half of the arrivals are probed from a random router, but no more than 150 a second. A probe from a router enters
at its radio, so no uplink is needed. With no uplink in its fragment, a phone's upstream probes go to another
phone. In a dual-stack district half of the series use IPv6.

Probes at 10 ms would fill the links near a crowd, and cause the gaps that they measure. So the lab guesses their paths before the run, and gives them 48% of each direction of each link,
retries included, and 24% of each router's air. That is 20 series on 2 Mbit/s; `--full-probes` scales both shares.

1. Reroute series take up to half of it.
2. Every sampled roam is probed every 10 ms until it is reached, even beyond the budget.
3. While the budget lasts, a roam keeps that rate. The others slow to 50 ms, and are counted as `lightly_probed_roams`.

On a shared channel those others start just early enough to be arriving as the phone leaves. They slow to 80 ms if not reached in 100 ms, and to 140 ms while each probe arrives.
A gap over 100 ms can then read 80 ms too long. Any silence over 200 ms still shows.

# Tuning babeld and BIRD

A comparison is worth nothing if the peers are set up badly. Earlier trials on links with no loss favoured short
Hellos and rare full updates for small districts. On the lab's lossy links that was the wrong way round.

The figures are single runs of a 30 s `ferry`, with probes that slowed to 50 ms once they arrived. About eight runs
shared a busy machine, so they are noisy. "Metric" is `in metric 2000`, a constant cost for each hop, so that small
changes of link quality leave routes feasible. "Wired" is `type wired; limit 2;`, which gives BIRD constant link costs.

| Routers | Daemon | Hello, update (s) | Also | Gap p50 | Gap p99 | Over 2 s |
|---|---|---|---|---|---|---|
| 30 | babeld | 0.1, 4 | unicast, metric | never | never | 92% |
| 30 | babeld | 1, 8 | unicast, metric | 1.6 s | never | 57% |
| 30 | babeld | 4, 8 | unicast, metric | 173 ms | 1.8 s | 0.7% |
| 30 | babeld | 4, 20 | unicast, no link quality | 211 ms | never | 7.8% |
| 30 | babeld | 10, 2 | unicast, metric | 100 ms | 9.0 s | 10% |
| 30 | babeld | 10, 10 | metric | 100 ms | 0.9 s | 1.1% |
| 30 | babeld | 10, 10 | unicast | 119 ms | 0.4 s | 0.4% |
| 30 | babeld | 20, 10 | unicast, metric | 109 ms | 0.5 s | 0.5% |
| 60 | babeld | 10, 10 | unicast, metric | 4.2 s | never | 71% |
| 60 | babeld | 20, 20 | unicast, metric | 66 ms | never | 6.8% |
| 15 | BIRD | 4, 0.4 | | never | never | 89% |
| 15 | BIRD | 1, 1 | wired | 181 ms | 1.3 s | 0.3% |
| 30 | BIRD | 4, 4 | wired | 528 ms | 6.0 s | 6.5% |
| 30 | BIRD | 4, 10 | | 583 ms | never | 7.1% |
| 60 | BIRD | 4, 10 | | 602 ms | never | 9.3% |

With a 600 s update interval, both daemons lost 60% of probes or more at 30 routers.

The likely causes, inferred from the counts of queue drops and not traced:

- Neither daemon acknowledges an update, so one that is lost waits for the next full update. That interval must be
  short.
- A full update is sent in one burst, and a link's queue holds 25 kB, which is one or two thousand routes. Beyond
  that its tail is dropped. So the interval cannot be short either, and 60 routers have no good setting.
- Each Hello that is lost changes a link's cost, and with it thousands of routes. Slow Hellos hide that.

`bench/compare` keeps three settings for each peer. Not tried: babeld's `-A`, which matters when a withdrawal comes
late, and here none does; and running without authentication.

## Two ways in which the comparison was unfair

- Probing every roam each 10 ms overloaded the one uplink of a small district. With that, babeld had 66% of roams over
  2 s at 30 routers; with the lab's cap on such probes, 3.9%. The machine's load also differed between the two.
- Running 18 peers' runs at once looked safe, since 17 were not void and most cores were idle. But BIRD at 15 routers
  went from 0.8% to 88% with the same settings. The suspect is the kernel's one routing lock: a profile of 60 babelds
  already showed 22% of their time in it, and sleeping on it is not a wait for a core. Those figures were thrown
  away. Repeated on quiet 8-core machines, one at a time and three at a time, the medians agreed within 26%.
  The p99 did not, and [the published figure](../docs/benchmarks.md#beside-babeld-and-bird) is the best of both.

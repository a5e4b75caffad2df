# K5: a sleeper was thrown off by the router that had heard it last

**Found by** the explorer, seed 90016552. K5's other seeds are [K4](k4-winner-lapses.md) and [K14](k14-thrown-off-on-a-guess.md).

**Cause.** Each router's clock lags by the delay of each hop, which came to 1.4 s against an allowance of 0.75 s. An earlier sighting passed for an ordinary
roam away, and the phone was cleared from the access point where it was.

**Fix.** The allowance grows by the path's timeout. Within it, the two routers compare the ages of their sightings.

**Cost.** A few more questions after quick roams over slow paths.

**Test.** The scenario `found-clock-lags-over-slow-hops`.

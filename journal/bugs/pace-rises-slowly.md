# With a low `link_kbps` on fast links, roams were slower than in 0.3.0

**Found by** a tester (a model), on real daemons. It is a regression from [K28](k28-late-leases.md).

**Cause.** That fix spaced the pacer's echoes so that they took 5% of the configured rate, which at 128 kbit/s is one in 145 ms and not 50. The pace rises only with each echo.
So a link took three times as long to be found faster than configured, and dropped phones' packets meanwhile.

**Fix.** Echoes go every 50 ms while the pace holds phones back and the last one hardly waited, since the link then has room.

Simulated, on a line of 12 with links of 2 Mbit/s and `link_kbps = 128`. Cells are the roams that took over 2 s, on three seeds. The lab's probes overfill the configured rate, so all three break the promise.

| Roams | 0.3.0 | Before | After |
|---|---|---|---|
| 320, at 20 a second | 4, 8, 22 | 18, 22, 23 | 8, 7, 11 |
| 800, at 50 a second | 46, 68, 35 | 130, 102, 93 | 53, 63, 43 |

The tester's run on real daemons was not repeated.

**Cost.** On links that really carry 128 kbit/s and are loaded, control took 40 to 43% of the busiest, against 39 to 42%. Nothing changes above about 400 kbit/s.

**Test.** `Pacer.FindsAFasterLinkAsSoonWhenTheConfiguredRateIsVeryLow`.

# A freed location was passed on, and routes looped for good

**Found by** the explorer (seed 830002237), in a run by a model that was working on the checks.

**How it showed.** One side of a split had freed the last location of an address with no lease. The other still had an older one. At the merge the two routers at the cut swapped
them, so each routed the address to the other until the run ended.

**Cause.** Freeing a location leaves its entry in the log until the next sweep. An entry that is not in force is still sent for 4 s after its address has a new location, as one that was just superseded.
That did not ask which of the two was the later.

**Fix.** An entry that beats the location in force has been freed, and is not sent.

**Cost.** None.

**Tests.** `Table.AFreedLocationIsNotPassedOnWhenAnOlderOneComes`, and the scenario `freed-location-crosses-an-older-one`, which loops on 20 of 40 seeds without the fix and on none with it.

## Still open

The tester of the routing fixes (a model) showed on real daemons that packets for an address with no lease can loop for 54 s, as they can in 0.3.0. One daemon on each side restarts, and so keeps its side's location longer.
Two links then heal together. A router that has freed the later location takes the earlier one, and is not sent the later again. The loop ends when they are freed, and no phone has that address.

**Considered, and not built.** A router could refuse to route by a location that is older than any it has freed, until a claim comes. But a side whose clock was behind has only such locations at a merge,
so its phones on credit would get nothing for up to a minute.

**Test,** expected to fail: `freed-locations-cross-on-two-links`, which loops on 38 of 40 seeds.

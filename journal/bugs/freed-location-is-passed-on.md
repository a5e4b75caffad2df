# A freed location was passed on, and routes looped for good

**Found by** the explorer (seed 830002237), in a run by a model that was working on the checks.

**How it showed.** One side of a split had freed the last location of an address with no lease. The other still had an older one. At the merge the two routers at the cut swapped
them, so each routed the address to the other until the run ended.

**Cause.** Freeing a location leaves its entry in the log until the next sweep. An entry that is not in force is still sent for 4 s after its address has a new location, as one that was just superseded.
That did not ask which of the two was the later.

**Fix.** An entry that beats the location in force has been freed, and is not sent.

**Cost.** None.

**Tests.** `Table.AFreedLocationIsNotPassedOnWhenAnOlderOneComes`, and the scenario `freed-location-crosses-an-older-one`, which loops on 20 of 40 seeds without the fix and on none with it.

Two links that heal together [could still make a loop](freed-locations-cross-on-two-links.md).

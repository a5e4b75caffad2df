# The daemon could not start on Linux 6.18

**Found by** a model that timed `rush` on 1,200 processes against 0.3.0, on another kernel than the tests run on. No router started: "BPF program is too large".

**Cause.** `Usage::of` branched for each of its four entries, and `mesh_out` calls it three times. The verifier follows each choice through the rest of the program. On Linux 6.18 that had taken 807,000 of its
1,000,000 steps, and a second at every start. The [fix for stalled downloads](downloads-in-a-rush.md) took it over the limit.

**Fix.** The entries are ranked by arithmetic, with no branch, and the same one is chosen. `mesh_out` now takes 64,000 steps there, and loading all programs takes 0.19 to 0.27 s, where it took 1.0 s (three runs each, in turns).

**What failed.** Hiding the entries' places from the verifier was enough for Linux 6.1, and not for 6.18.

**Guessed wrongly.** That second at every start would explain why a lab run took 68% more processor time than with 0.3.0. It had been put down to contention in the kernel.

**Test.** None shows it on 6.18. The `radio` stage loads the programs on Linux 6.1, and failed there until the first fix.

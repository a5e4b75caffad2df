# N61: a late disk ends the hold

**Found by** the second operator tester (a model), on real daemons.

**How it showed.** A held router's `state_dir` was mounted 2 s after its daemon started. It ran the staged pool, alone, with no switch.

**Cause.** A link that led nowhere was taken for no hold.

**Fix.** The link now goes when a hold ends, and its folder stays, so such a link means a missing disk. The daemon waits for it for 60 s, and then takes it for lost and runs what is installed.
Waiting for ever would turn a dead flash chip into a dead router.

**Cost.** A held router whose disk is wiped starts a minute late, once.

**Test.** `test_a_held_router_waits_for_its_disk`.

**Still open.** A disk that is more than a minute late still ends the hold.

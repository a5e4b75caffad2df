# Cases and tests that were replaced

A second reader (a model), who wrote none of the changes, checked whether each replacement is as strict as what it replaced.

## Three of the operator tester's scripts

Each stops in its set-up, for the reason given, and so gives no verdict. The copies ran on real daemons at e0cd50e.

| Script of | Why it stops | Its copy | The project's test |
|---|---|---|---|
| N11, a grown pool | `switch` refuses while 3 of 6 routers are out of reach. | With `--force`, none of 210 phones shared an address, in 3 runs of 3. | `GrownPool.TheAbsentRoutersOldArcIsLeftAloneThroughARestart` is stricter: any grant from the absent arc fails it. But it has one core and a prepared disk, with no switch or merge. |
| N20, an old management address | Two routers with one id part by themselves. | One router ran first, and changed its id before the other started. Each address then led to its own router, in 1 run. | `test_an_id_that_changes_between_runs_takes_its_address_with_it` is as strict: the old address must go. |
| N41, the wrong phone in `history` | The pool's only address waits 3 minutes while its owner is cut off. | After 190 s the second phone got it. `history` named nobody for that time, and said that it was in doubt, in 1 run. | `test_a_keeper_that_was_cut_off_or_paused_says_so` is stricter: any certain answer for the cut fails it, with no second phone needed. |

An earlier copy of N20's script timed out at an address that `routers` listed. The likely cause is a known issue, which a further run showed: an id that was given up stays there as down.

## Tests and checks that changed after 984177e

| Change | Verdict | What was done |
|---|---|---|
| `lease_saved` [excuses a long exchange](bug-check-long-exchange-beside-a-rival.md) | Weaker. It also passed a duplicate within one fragment. | It now asks for a split. The seed that showed the check's fault still holds. |
| The simulator's access points [date a station to 0.1 s](bug-listed-time-is-early.md) | Easier input, but what the daemon's ten readings give. It omits their jitter and the 0.9 s that they take; `RereadList` has the latter. | Two sightings within 0.1 s had no test left. They have an expected failure now. |
| [`merge-among-slow-routers`](bug-long-split-among-slow-routers.md) passes on seed 2 | Weaker. It had tried seeds 2 to 11, and seed 3 still breaks `roam_reached`, before the merge. | The other nine must hold, and seed 3 is an expected failure. |
| The release in `ShortStall` comes at the end of the stall | Other timing, on more stalls | The old timing is a test again, and passes. |
| The model and `LastAddress` meet their routers 2 s earlier | As strict. They would otherwise borrow less. | |
| The router with an unlike change has an unrelated key | As strict. The forced switch of seven routers has the shared key. | |
| An abandoned location [comes back under any running claim](bug-long-stay-sleeper-is-retired.md) | Read by that fix's tester (a model). The old assertion required the fault, and the new one is as strict for the new rule. | |

The other changes take away a mark, add cases or move code.

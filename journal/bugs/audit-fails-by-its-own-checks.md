# The audit failed by two of its own checks

**Found by** a tester (a model), in 27 runs, and by a run of CI in a fresh clone.

| How it showed | Cause | Fix |
|---|---|---|
| `small_fragment.large_is_firm` broke in 4 runs. | The promises let a phone that names a released address have it tentatively, and the check did not. | It excuses that one ACK, while the released claim still runs. The renewal must be firm. |
| `firm_not_revoked` broke while a cut stalled for 17 s. | A cut was dated as it began. | The record has both ends of each change to a link. A fragment must act as small only while its links are surely down, and as large only while they are surely up. |

**Cost.** None. A failed or void run keeps its record.

**Tests.** `test_an_address_that_another_has_released_is_tentative_if_it_is_named` and `test_a_fragment_is_small_only_while_it_is_surely_cut_off`.

Later both runs failed since the audit's stand-in for hostapd did not know `DENY_ACL`, which the daemon had begun to send. It now keeps that list, as hostapd does.
Its tracer also took the routers' new test frames for probes, since both use the discard port. It now leaves out multicasts.

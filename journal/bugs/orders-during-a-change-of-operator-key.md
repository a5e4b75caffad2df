# Orders did not spread round a change of the operator's key

**Found by** the updates and desk testers (models), on real daemons. A ban never reached routers that were reloaded after it. A change of key stranded a router that had missed a revocation, and gave a false fault. A router that was not enrolled never followed a signed switch.

**Cause.** Records were compared only when a link came up. `enrol` skipped the keys' records, and raised a revoked member's version above theirs. Only members were handed a switch.

**Fix.** Routers compare again after a change of key, and after a refusal. `enrol` signs every kind anew. A sealed key is bound to its version, so a record with the right signature now replaces its twin with a wrong one. A switch is handed to anyone who is not revoked.

An order that only another router holds is a fault there, until `enrol` is run there. Gathering such orders unasked would also sign a thief's. `enrol` cannot sign a bundle anew, and says so.

**Test.** `SignedDistrict.AnOrderThatWasRefusedArrivesOnceItsKeyIsAccepted`, and `tests/system/test_changes_of_key.py`.

Both of those are argued to be [limits](../limits-of-orders.md).

## At daemons of 0.5.0

**Found by** the tools tester (a model). After a `revoke`, the new `enrol` stopped half way there, since 0.5.0 keeps whichever of two signatures sorts higher. Records that keep their version are now sent last, and not to 0.5.0, where `enrol` says to run it again after the update. `revoke` heeds a revocation that still has the old signature.

**Test.** `test_the_operators_key_can_change_among_daemons_of_the_last_release`.

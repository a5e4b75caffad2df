# A router whose disk failed or was slow renewed no lease

**Found by** testers of the fixes (each a model). A phone beside a full disk lost its lease, and one that reconnected at a slow disk waited over 5 s, after which phones give their lease up.

**Cause.** A witness was asked only after the router's own disk had the claim.

**Fix.** If that disk fails or takes 1 s, a nearby router saves the renewal in its place. A second one is the witness, if it answers within 1 s. A neighbour that was asked while the own disk was only slow is the witness, so two slow disks overlap.

**Why not new leases.** An address from the router's own arc is kept for its phone by that disk alone. A renewal takes no address that was free.

**Cost.** Such a renewal may be on one disk only, and its router forgets it if it then starts alone. The lab no longer counts a failed disk as a keeper, and now demands the renewal.
`found-clone-discovers-in-vain` needs an unanswered DISCOVER, so all its disks now fail.

**Tests.** `renewal-at-a-failed-disk` and `test_a_phone_that_reconnects_at_a_slow_disk_is_answered_in_five_seconds`.

## A lone router that met others for a moment

The explorer's seed 7002672 had another lease run out unanswered. A router that served alone stopped when the district came into reach, lost it again, and waited 4 s for the fade to end.
It now goes on serving, as any router does that is cut off (`lone-router-meets-others-for-a-moment`).

# One phone's ban replaced another's

**Found by** a tester (a model), who put the operator's machine back to a snapshot and banned another phone.

**Cause.** `tidemeshctl` [names each ban](ban-under-anothers-name.md), and counted in `/run`. A snapshot or a container's image brings that back.

| Option | Why not |
|---|---|
| Avoid the names that the router knows | Beyond a split it does not know them all. |
| A random name for each ban | Void names could not be joined, so an old disk could revive a ban after 16,384 liftings. |
| The router counts, and the tool draws the subject | Chosen |

**Fix.** A run of a daemon never drafts one number twice. The tool takes that number, and keeps its last subject only if the same run's number has risen.
So a snapshot cannot repeat a name, and neither can a hostile router. It would take both at once.

**Cost.** A run of names that can be joined now also ends when the asked daemon restarts, and each router that is asked has its own.

**Test.** `test_a_snapshot_of_the_operators_machine_undoes_no_ban`, with and without a split.

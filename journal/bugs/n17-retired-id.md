# N17: a router that was catching up stayed unready for ten minutes

**Found by** the stress tester (a model), on real daemons.

**How it showed.** One router restarted. Ten minutes later another started, fetched all 60,000 leases, and then stayed at `behind` 1, pulling
hundreds of times a second and serving no phone.

**Cause.** Its neighbour had given the marks of the dead id, and then retired the id. The session dropped the name, but the flood kept the marks, so
the log was still on offer. Each pull named nothing, came back empty, and was sent again.

**Fix.** What a neighbour said of a router goes with its name for it: `Mesh::Listener::on_row_withdrawn` clears its marks and what it vouched for.

**Cost.** None.

**Test.** `DeadId.IsNotWaitedForOnceTheNeighbourHasRetiredIt`, in virtual time.

# N26: dead routers' ids were never forgotten

**Found by** the stress tester (a model), on real daemons.

**How it showed.** With two neighbours restarting in turn, ids that had been dead for 12 minutes were still passed to new routers four hops away.

**Cause.** A router that started pulled each dead id's empty logs, and announced the marks. That named the id to its neighbours for ten fresh minutes.

**Fix.** An id is not named for its marks alone. If a route or a record gives a reason to name it later, its row carries the marks.

**Cost.** None.

**Test.** `DeadId.IsForgottenThoughNeighboursKeepRestarting`, in virtual time.

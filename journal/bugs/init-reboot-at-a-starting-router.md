# An INIT-REBOOT that waits for a starting router undoes a later release

**Open. Found by** the leases tester (a model), on real daemons.

**How it showed.** A phone asked by INIT-REBOOT at a router that had just restarted, and got no answer. It walked on, was answered elsewhere, and released.
Once the first router was ready, it granted the old request. The lease ran again for its whole length, and `find` named a phone that had given the address up.

**Cause.** `Granter::on_request` calls `date_renewal` for an INIT-REBOOT only if it was read late. This one is read at once and then waits in its exchange, so `renews_known` stays false.

**Tried.** With `date_renewal` called for every INIT-REBOOT, the release stood in the test below, and the other unit tests of releases and stalls passed.
The change was left out because it touches every roam, and had been through neither the whole suite nor the explorer. By reading, it does not help if the router has not yet heard of the lease when the request comes.

**Test.** `ReleasesExpectedToFail.AnInitRebootThatWaitedForAStartingRouterDoesNotUndoALaterRelease`.

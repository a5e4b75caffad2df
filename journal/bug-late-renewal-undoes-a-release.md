# A renewal that was read late brought back a released lease

**Found by** the core tester (a model), as a lead. A unit test with whole routers showed it. It was not tried on real daemons.

**How it showed.** A phone's renewal waited in a stalled router. The phone walked on, and released its lease. The router woke 15 s later, and the lease ran again.

**Cause.** A renewal is taken however old it is, if the table has its lease, and a router that wakes has an old table. It then caught up, found the lease ended, and granted it anew.

**Fix.** A renewal is dropped if its lease was running when it was read, and has been released by the time that it is judged. One that is read after the release is served as before.

**Cost.** A true renewal that crosses the phone's own earlier release is answered only when the phone repeats it.

**Test.** `Releases.ARenewalThatWaitedInAStalledRouterDoesNotUndoALaterRelease`.

## After a short stall

A router that stalls for under 5 s does not catch up first, so it saved the renewal before it heard of the release. If it read the release first, it took the renewal for a later one, and granted the lease anew.
A decline was lost in the same ways. On real daemons that were stopped for 0.3 to 4.5 s, 10 endings of 10 were lost, and none is now.

**Fix.** A request says how long it waited to be read. A renewal that waited over 0.1 s is held for 1 s, and is dropped if its phone has given the lease up by then, or did so in that wait or the 2 s before it.
Those 2 s are by stamps, which tell no time, but a mistake costs only one try: a renewal that is read at once is served as before.
In the unit test 0.3 s were enough after every stall.

**Cost.** Such a renewal is answered 1 s later. The phone keeps using its address meanwhile. A repeat ends the wait, and a lease with under 2 s left does not wait.

**Not chosen.** To end the saved record could end a later renewal that another router has acknowledged.

**Still so.** An ending is lost if it [crosses a renewal](bug-n1-late-release.md) that is being saved, or an INIT-REBOOT that has waited for under 2 s
(`ShortStallExpectedToFail.AnInitRebootThatWaitedDoesNotUndoALaterRelease`, also seen on real daemons). That phone has just roamed and may be waiting for its answer, so holding it at every busy router would spend the 2 s of a roam.
The lease runs out by itself.

**Tests.** `ShortStall.*`.

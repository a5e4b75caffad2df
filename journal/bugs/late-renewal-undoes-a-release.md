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

**Tests.** `ShortStall.*`.

## An INIT-REBOOT

It was not held, since its phone has just roamed, and 1 s at every busy router would spend half of a roam's time. So it undid a release in the same way.

**Fix.** One that waited over 0.1 s is dropped as a renewal is, and is held for 0.1 s if its phone wins the address. That is enough to read the news that is queued behind it.
Of three real daemons, one was stopped for 0.2 to 1.6 s: 12 releases of 12 were lost before, and none of 6 now.

**Wrong guess.** Dropping it with no hold mended the unit test in which the news comes first, and none of the 12 real cases.

**Cost.** A router that reads an INIT-REBOOT over 0.1 s late answers it 0.1 s later still. The route does not wait for that.

**Still so.** An ending is lost if it [crosses a renewal](n1-late-release.md) that is being saved, or if its news comes after that hold
(`ShortStallExpectedToFail.AnInitRebootThatWaitedDoesNotUndoAReleaseWhoseNewsIsSlow`). The unit tests lose what is sent to a stalled router, and of 36 endings after stalls of 0.2 to 1.9 s, one decline came too late.
The lease runs out by itself.

**Test.** `ShortStall.AnInitRebootThatWaitedDoesNotUndoALaterRelease`.

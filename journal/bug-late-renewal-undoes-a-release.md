# A renewal that was read late brought back a released lease

**Found by** the core tester (a model), as a lead. A unit test with whole routers showed it. It was not tried on real daemons.

**How it showed.** A phone's renewal waited in a stalled router. The phone walked on, and released its lease. The router woke 15 s later, and the lease ran again.

**Cause.** A renewal is taken however old it is, if the table has its lease, and a router that wakes has an old table. It then caught up, found the lease ended, and granted it anew.

**Fix.** A renewal is dropped if its lease was running when it was read, and has been released by the time that it is judged. One that is read after the release is served as before.

**Cost.** A true renewal that crosses the phone's own earlier release is answered only when the phone repeats it.

**Still so** (`ReleasesExpectedToFail.ARenewalThatWaitedForHalfASecondDoesNotUndoALaterRelease`). After a short stall a router does not catch up first, so it may save the renewal before it hears of the release. That release is lost and the lease runs out by itself,
as with [any that crosses a renewal](bug-n1-late-release.md). To end the saved record could end a later renewal that another router has acknowledged.

**Test.** `Releases.ARenewalThatWaitedInAStalledRouterDoesNotUndoALaterRelease`.

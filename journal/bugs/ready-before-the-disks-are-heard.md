# After a power cut, routers grant addresses while the disks' leases are still on their way

**Found by** the shared case for a large border's restart, which lost its phone's address in its set-up. **Fixed, but for a gap in the flood.** 0.3.0 has it too.

**How it showed.** Six real daemons started together, with 600,000 leases on five disks. In two runs of five they were ready with about 340,000.
A new phone was then given up to eight addresses in a row that other phones held, and was thrown off each.

**Cause.** Each router floods what only its disk knows. Readiness waited for pulled claims, but gave the flood a fixed 2 s.
The runs that held were those in which some log had fallen to being pulled. The first guess, a busy machine, was wrong.

**How far it reaches.** An address's owner usually has the lease on its own disk. Seven simulated power cuts made no duplicate, though six had an empty disk.
So it takes leases that are on no disk near their owner.

**Fix.** A flooded lease that dates from before the router's start counts like a pulled one: the router is ready 0.7 s after the last.
Endings do not count, since everyday releases carry old dates.

That alone was a regression, as its tester (a model) found. When 50 routers booted 0.22 s apart, each brought a few old leases, and the first served nobody for 13 s.
So each lease now adds no more to the wait than 500 bits take at `link_kbps`, and that router is ready in 3.6 s.

**Left,** found by the same tester. A stall or fade of 1 s in the flood is taken for its end, since nothing tells a router two hops away how long the log is. That would need a new field on the wire, and was not tried.

**Cost.** After a simulated power cut of all 120 routers, with 60,000 leases, they are ready in 8.3 s and not 3.5. Phones that are there are routed as before.

**Test.** `Blackout.NoRouterIsReadyWhileLeasesFromADiskAreStillArriving`. Without the fix, three routers of four are ready with about 22,000 leases of 60,000.
`SlowReturnOfPower.TheFirstRouterDoesNotWaitForTheLast` has the regression, and `NoRouterIsReadyInAGapOfThatFlood` is expected to fail.

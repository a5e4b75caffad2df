# N75: a location that one side had freed never came back

**Found by** the core tester (a model), on real daemons.

**How it showed.** One side of a split got a phone's location but not its renewal. After a merge three minutes later it had the lease and no location, and dropped
the phone's packets until it next renewed or roamed.

**Cause.** A location with no claim was freed after two minutes, and its log's mark stayed past it, so it was never pulled again.

**Fix.** A location is kept until it is a lease length old. By then a phone that still has a lease has renewed, which repeats it. Age is read from the version, so
a router whose clock jumps by that much at a merge repeats its locations within a minute.

**Cost.** That of [N16](n16-lasting-loop.md), and one more location for each phone after such a jump.

**Tests.** `Table.ALocationWaitsALeaseLengthForItsClaim` and `Locations.OneIsRepeatedWhenItsRoutersClockJumps`.

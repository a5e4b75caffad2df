# K7: a lease is tentative among ten routers, after a link turns slow (open)

**Found by** the explorer. Its other seed, a firm lease in a fragment of two, was the check's fault.

**How it shows.** The middle link of twelve routers goes from 2 ms to 1.5 s, and phones that join in the next seconds get tentative leases. The next renewal promotes them. On about one seed in six, a new phone also
loses packets from beyond that link, for 11 s in the one that was read. That was not traced.

**Cause.** The link is taken for dead, and the granter takes its count of routes for the size of its fragment.

**Not taken.** Waiting up to 2 s while the ring is unsettled, which delays every join beside a real cut.

**Test.** `link-turns-slow-as-a-phone-joins`, expected to fail.

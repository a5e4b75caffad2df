# A location was released to a next hop that lacked it

**Found by** the audit: one phone's packets looped for up to 0.7 s between two starved daemons, after a link had failed.

**How it was traced.** Reading the argument against loops found nothing. So a throwaway generator drew grids of 6 to 16 routers, with half of them pausing again and again for up to 6 s, some slowed, links failing, and
phones roaming every 0.7 to 6 s. The simulator's tables looped in 7 runs of 1,500, for 43 ms to 1 s, each between two routers. The three that were read had one history:

1. A router has lost its route to the phone's new router, and takes the location from some neighbour. It drops the address, since its trail may lack that.
2. A route comes back, through a neighbour that vouches for the location. The address is to be released at the end of the turn, so it is held under the number 0.
3. In the same turn the route moves to a neighbour that lacks the location, and still sends the phone's packets here. The address is held again, under its true number.
4. The turn ends. Every neighbour vouches for 0, so the first hold releases the address.

A daemon that has been paused reads many messages in one turn, which is why it took a starved one. The loop lasted until the neighbour got the location.

**Fix.** Such a location is held under its true number. No table looped in those seven runs, nor in 4,000 more.

**Wrong guess.** The first suspect was a daemon that is stopped between two writes to the kernel's tables, which the simulator cannot show. For these runs it was patched to look for a loop after every write. That found no other loop.

**Test.** `Skipped.ALocationKeptOffATrailWaitsForTheLastOfTwoNextHopsInOneTurn`.

## The loops of 50 to 60 ms with no fault

`rush` on real daemons once reported one, and its record is gone. The simulator reports the same in `generate crowd --routers 100 --wired --seed 2`, for 55 ms, while no table loops.
Two probes crossed a link on their way to the phone's old router. The handover turned them there, and the way from there to the new router took that link again, in the same direction.
Each crossed it twice, once for each location. The lab counts that as a loop, and on real daemons a replayed packet too. The check was left as strict as it is.

# N19: two routers with one id fought over a phone without end

**Found by** the leases, routing and outside testers (models), on real daemons.

**How it showed.** Two routers' MAC addresses ended in the same three bytes, as happens in one district in 24. A phone walked from one to the other, and
its route then changed hands about 120 times a second. Each move replayed its packets, and the links filled.

**Cause.** A router took any location with its own three bytes for that of its last run, which is no rival, and announced above it at once.

**Fix.**
- A router that is in reach is never an earlier run. That alone ends the fight.
- Such routers send each other a message. No earlier run can, since it never knew the new id. The one with the worse title saves a random id, drains,
  and starts again from its own disk.

The daemon does that within its process. It cannot execute itself again, having dropped the capabilities that a start needs. Exiting with 75, as after
a switch, would have been less code, but would stop a daemon that no service manager watches.

**Cost.** The router that gives way is out of service for as long as a restart that is not graceful, and gets a new management address. While its disk cannot
be written it keeps the id, and `routers` says so. With a metrics or map port under 1024 it cannot listen again, and exits for the service manager to start it.

**Tests.** `Namesakes.*` in `tests/unit/roaming/`, and `tests/system/test_identity.py`.

**What failed.** At first a copy that had given way kept arguing, under its old id, with the better title of its new one. The first machine then gave way too.

**A regression,** found by the tester of the routing fixes (a model). A router with a new id took its old locations for another router's, and left its sleepers to that one unless the namesake was in reach to answer.
It now counts the id that it gave up as an earlier run: `Namesakes.OneThatTakesANewIdKeepsItsSleepersWithNobodyToAsk`. An id that changed between two processes was not passed on, so a sleeper there had no route until it woke. It now comes from
the restart file, whatever its age. With `"netlink"` or `"plain"` there is none, so the hub's alias carries it: `test_its_sleeping_phone_is_still_reached`.

**A gap,** found by the tester of that fix (a model). A daemon that was killed 0.3 s into its first start with the new id had already overwritten the old one, so the next did not reach the sleepers.
The alias now keeps the old id for at least a minute of running. It does not keep it for good, since a namesake may still have that id, and its locations would count as this router's whenever it was cut off.
In that time a restart into 0.3.0 is not graceful. The same test shows it, with `killed`.

**Another,** found by reading (a model). After a change within one process, nothing wrote the alias unless `management` was set, so a kill 0.3 s later lost the old id. The change now waits for a look at the interfaces:
`test_a_sleeper_is_reached_after_a_change_of_id_and_a_kill`. When it only asked for one, that test failed once on an overloaded machine, probably because the look came late. A kill during the look can still lose the id.

**Left.** By reading, the id is not passed on by a restart that also changes to one of those two. No other router is told that an id was given up, so it stays in `routers` as down, as for a lamppost that was replaced.
Going by the name would hide a dead router where two share one. Nor can the router say that its old id is gone, since it sees the same in two histories: the id was its alone, or it came with a copied disk
from a lamppost that has since died. `test_its_old_id_is_not_listed_as_down` is expected to fail.

**Tried and undone.** A router's row carried the id of its last run, and `routers` left that id out if it was down and last had the same name. That test then passed. But the list keeps one name for an id, that of its last holder.
So a dead lamppost vanished from the list once another router had used its id for a moment, as one that starts from a copy of its disk may. `test_a_dead_router_that_had_the_same_id_stays_listed_as_down` shows that, and is kept.
Hiding a dead router is worse than listing a spare id. To tell the two apart, the lists of routers, of neighbours and of seats would each have to record which machine held an id.

The spare id also counts as a router that is down for `switch`, and as out of reach for `history`. Both err towards caution.

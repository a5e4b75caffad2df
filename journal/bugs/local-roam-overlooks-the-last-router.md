# A local roam overlooked the phone's last router

**Found by** the scenario `first-join-long-after-a-merge`, on 1 to 5 seeds of 100, and traced by a model.

**How it showed.** A phone roamed twice in half a second, and lost every packet from its last router for 6 s.

**Cause.** The first roam was local, so the phone's next router had not heard of it. That one took its own roam for a short step from the router before, and kept it local too. The notice to the last router was lost,
and that router was too far away for the flood.

**Fix.** A router that has both locations passes the later one on by itself, if its walk or its distance shows that it overlooked the other.

**Cost.** None for other roams.

**Tests.** `LocalRoams.ReachARouterWhoseOwnLocalRoamWasUnknownToTheNext`. The scenario now holds on 100 seeds of 100.

# A starting router takes the route of a phone that has gone back

**Found by** the routed audit, in one valid run of 20. **Still open.**

**How it showed.** A phone left router 20 for 40 ms at router 19, whose daemon was off, and came back. Router 19 started 2 s later, and published a location for it.
Router 20 took the route back after about 0.2 s, and dropped one of the phone's packets meanwhile.

**Cause,** by the logs and by reading. The phone's route never left router 20, so its return made no new location. The access point at router 19 still listed it,
with a later association than the table's location.

**Test.** None yet. A return could be given a location of its own, which has not been tried.

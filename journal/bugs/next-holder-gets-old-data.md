# An address's next holder was sent the last one's data

**Found by** the exits tester and the phones tester (both models).

**Cause.** A border tracks a connection for five days, and nothing ended it when its address changed hands.

**Fix.** A border notes each address's holder in `control.tracked`, which outlives the daemon. When another phone wins the address, or is routed it on credit, `hub_out` withholds what comes for it from outside, until a thread has deleted its connections.

**What that broke** (found by the phones tester, a model). The last holder's route outlives its lease, and a new holder's first packets outrun the news of its own. So its first connections opened, and were then swept: for 4 of 6 phones at ten hops, and for all during a border's restart.
The border now sweeps when the lease runs out, and leaves nothing to do when the next holder comes. It waits while the flows are in use, since the lease may have been renewed beyond a split, and for two minutes after a tenth of the routers go or return.
A phone that lets its lease run out, and then gets the address again, has lost its idle ones.

**A new holder who came in that time** still lost them. So the border now notes such an address's flows every 5 s, and the sweep spares those that began after the look before the last.
It spares none if any flow began earlier than that and after the lease's end, since the last holder is then still here. That costs a lookup every 5 s for each of up to 8,192 addresses.

**Not chosen.** Going by locations: at a merge a loser's location may win for a moment, and the winner's connections would go.

**Cost.** A walk of the whole table for each batch of changes, for which the new holder's first answers wait; not measured. A border also reads eight bytes of the file for each lease and roam.

**With the daemon stopped** nothing is deleted. So the programs know when each lease runs out, and with no daemon let nothing in after that. It costs a border 1 MB for a /14. A restart that takes over half a lease's length now loses that phone's answers.
An address that changes hands sooner, at a merge, is still not noticed until the daemon starts.

The phones tester (a model) found that this failed while packets still came for the last holder. The sweep was put off by moving the lease's end, so a border whose daemon then stopped stayed open for up to a minute.
Such an end is now marked as past (`test_a_stream_for_the_last_holder_keeps_no_stopped_border_open`). So that address's next holder gets no answers while the daemon is stopped.
Nor does a phone that has renewed beyond a split and come back, as a tester of the fix (a model) showed: it lost 1.3 s at a clean restart, and 9 s at a stop of 8 s. Nothing was reset. The fix stays, since the leak was worse.
To tell the two apart, a border would have to date a flow's two directions separately. There is no test, since a new location of that phone opens the address again, and its timing could not be fixed.

**After a run of 0.5.0** the file was out of date, and the next update ended the present holders' connections. The file now says until when it was kept, and is emptied if a daemon ran later.

**Tests.** Those of next holders in `test_tracking.py`.

**Still open: a renewal beyond a small split.** The audit lost one packet at a border, 0.2 s after a claim had run out there, with `--acts revoke` on seeds 2 and 4. Its phone had renewed at the one router that was cut off, and come back.
One router in 21 is no split to the border, and the phone had no flow through it, so the address was withheld and swept. The first guess was that its route had been withdrawn, which the simulator did not show.
A location from the second half of a claim could put the sweep off. That was not built: a border that is late reads ordinary locations then too, and would leave the address open while no daemon runs.
`test_an_idle_connection_outlasts_a_renewal_of_which_its_border_has_not_heard` is expected to fail, and holds if the phone renews at the border.

# An update that cut routers off passed its trial

**Found by** the updates tester and the tester of suspicions from reading (both models), on real daemons.

**How it showed.** A bundle's `mesh` left out a cable, and the router behind it was lost. A router whose link was down as its trial began passed an update that isolated it.

**Cause.** The trial looked for new ailments in `status`. An interface that is no longer configured has none, and being alone was excused as an old one.

**Fix.** The trial's note also lists what worked, and all of that must still work. A router that knows of others and reaches none begins no trial.

**Cost.** A bundle cannot drop a mesh interface that has a neighbour. A trial that 0.5.0 begins has no such list.

**Tests.** `test_an_update_that_costs_an_interface_goes_back` and `test_a_router_that_is_cut_off_begins_no_trial`.

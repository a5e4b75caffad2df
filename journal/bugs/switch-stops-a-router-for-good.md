# A switch stopped a router that could not start again

**Found by** a model, as a relative of the same bug in updates.

**Cause.** A hold copies the program and its settings, but not the key file. If that was spoilt after `--stage`, neither the change nor the way back could start.

**Fix.** When the switch falls due, the daemon reads its files as a start would. If they fail, it goes on as it is, with a fault. It does not rehearse the firewall or look at the interfaces, as an update does, since the change may be what mends those.

**Test.** `test_a_switch_spares_a_router_that_could_not_start_again`.

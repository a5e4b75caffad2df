# N32: a router served phones with no guards

**Found by** the clients and outside testers (both models). A shaper's script put an `ingress` queue in the place of the access bridge's `clsact` queue. The daemon logged one line, and phones reached port 22 from then on.

**Cause.** The daemon insisted on `clsact`, and a failure closed nothing. Nor did it notice another program's filter before its own, which can pass a packet unseen.

**Fix.** A guard goes on either kind of queue, before any other filter. Where it cannot, the daemon keeps the interface down until it can, across restarts too. Turning forwarding off would not do, since packets for the router itself would still arrive.
A mesh interface with an `ingress` queue is guarded but not used, since `mesh_out` has no place there.

**Cost.** A filter of priority 1 takes an interface out of service. The guard is still missing from its removal until the daemon's next look, at most 0.1 s after the last, and for as long as no daemon runs.

**Tests.** The three about queues in `tests/system/test_guards_fail_closed.py`.

## What the fix broke

The tester of the kernel fixes (a model) found that an egress filter of priority 1 took a mesh link out of use, because the daemon demanded first place on both sides. `mesh_out` is no guard, so it now takes the first free priority in that case.
Packets on which the earlier filter gives a verdict are not paced, as in 0.3.0. The test is `test_an_egress_filter_of_the_first_priority_leaves_the_link_in_use` in `tests/system/test_beside_other_settings.py`.

`test_a_guard_cannot_be_removed_while_no_daemon_runs` there is expected to fail, and shows the gap named under Cost.
A trial showed that a `tcx` attachment outlasts the queue, and takes 0.1 ms to make on Linux 7.3. It was not built into the daemon. It needs Linux 6.6, and 0.3.0 does not know to remove it, so after a switch back its stale tables would drop every new phone's packets.
A `tcx` program with no tables could make each frame another host's, which `access_in` already undoes. But 0.3.0's `--clean` would then leave the interface deaf, and the mesh interfaces would stay open.
A routing rule that demands a mark from the guard would also refuse the guard's own lookup, which has no mark.

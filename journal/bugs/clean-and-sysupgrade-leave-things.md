# `--clean` left queues, and `sysupgrade` packed an update's program

**Found by** the desk tester and by reading (both models).

| How it showed | Cause | Fix |
|---|---|---|
| `--clean` left empty `clsact` queues. | The daemon did not note which it had added. | It does, and removes those unless another program has a filter in them. |
| `sysupgrade` packed up to two bundles and three programs. | `keep.d` names all of `/etc/tidemesh`, and can leave nothing out. | A hook in `/lib/upgrade` takes them off the list. A router that has lost its update's program, and has the same package as before, installs the update again. |

**Rejected by argument.** Leaving out all of `update/` would run the router without the update's settings, such as a portal, until it had fetched the bundle.

**Cost.** One more dump of the queues when an interface is first set up. Queues that 0.5.0 added stay until the next boot, since nothing says whose they are.

**Tests.** `test_clean_leaves_no_queue_but_those_that_others_made_or_use` and `test_sysupgrade_packs_no_updates_program_and_the_router_gets_it_again`. The second runs the hook as `sysupgrade` would. A real `sysupgrade` was not run.

**Still open.** If every router loses the bundle in this way before it can fetch it again, a new router gets none (`test_a_new_router_gets_the_portal_after_every_other_has_had_sysupgrade`). The settings alone cannot be passed on, since the signature covers the whole bundle, and that was not changed.

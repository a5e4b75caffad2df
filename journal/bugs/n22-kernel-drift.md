# N22: the kernel's routes and settings drifted from the daemon's

**Found by** the routing, clients and outside testers (all models). Each of these left a black hole or a loop for good: an interface's last IPv4 address removed, `lo` bounced, a nexthop object refused in a blink of carrier,
`rp_filter` applied again, and a new MAC address on the hub. The operator tester (a model) found an old management address that stayed.

**Cause.** The daemon repaired after a list of causes, and wrote sysctls only when a link came up.

**Fix.** `Routes` holds all that is wanted. After any notice or refusal, and every 5 s, a thread sets up the interfaces and lists the routes, rules, nexthop objects and neighbours. The loop compares 512 routes at a time, and leaves out
what was written after the listing began. Whatever `control.undo` lists and the last look did not ask for is undone. That also bounds the file, which grew with each flap of a tunnel until the daemon could not start.

A hub that has lost its carrier is made again, if that matters. It then sets its MAC address to the one that it has, which should keep udev away; no test runs udev.

**Cost.** One more thread. With 60,000 kernel routes a listing takes 54 ms of that thread, and the comparison 12 ms of the loop, in steps of 0.2 ms at most. With the `bpf` back end the listing takes 0.3 ms. A whole look at a router with two mesh interfaces takes about 1 ms.
The `netlink` back end keeps a map entry of about 100 bytes for each route. A change of host took 7 µs on a loaded machine; the last figure, from another day, was 3 µs.

**Still so.** With the `netlink` back end the loop writes routes itself, repairs too, and so waits for the routing lock. So do the first look and the take-over, once each. A root queue that is removed returns only with the next change of pace.

**Tests.** `tests/system/test_kernel_drift.py`. `tests/system/test_late_kernel.py` shows that a notice does not make the loop wait.

## What the fix broke

The tester of the kernel fixes (a model) found that `accept_ra=0`, set on the uplink after the start, became 2. At 0 the setting was no longer wanted, so its old value of 1 was put back, and the next look made that 2.
The daemon now forgets the old value when it finds 0. The test is `test_advertisements_that_are_turned_off_on_the_uplink_stay_off` in `tests/system/test_beside_other_settings.py`.

# N54: a route was advertised before the kernel had it

**Found by** the full-size check (a model). Packets for the internet looped for 4.6 s in a storm on 1,200 processes. That run was void. Five daemons with one late kernel show the same, but this is not proved to be that run's cause.

**Cause.** The daemon waited 10 ms for the thread that writes routes, and then advertised the new route. Its old next hop took that, while the kernel still sent packets there. A refused change did the same.

**Fix.** `Forwarding::lags` says whether a prefix's last change is still waiting, or may have been refused. While it is, the prefix's update is held back, and its retraction by a neighbour is not acknowledged. To the protocol that is only a slow link.
Routes to management addresses follow the anchors, whose updates must not wait. With the `bpf` back end they are now in the BPF prefix table, which takes no lock.

**Cost.** Routers behind one whose kernel is late have no route until it catches up.

**Still so.** With the `netlink` back end, a route to a router is advertised even if its nexthop object was refused. The next comparison, 0.1 s later, writes it again.

**At full size.** In five runs of `rush` on 1,200 processes at 984177e no loop lasted a second, but two runs had one each, of 54 and 252 ms. They are not traced. 0.3.0 had none on the same seeds.

**Tests.** `tests/unit/babel/late_kernel_test.cpp` and `tests/system/test_late_kernel.py`.

## What the fix broke

The tester of the kernel fixes (a model) found that a border with the `management` /64 on its LAN too reached no router with the `bpf` back end. The routes to single addresses had left the kernel, so the LAN's route beat the hub's.
Each address now has a kernel route to the hub as well. It does not change with the next hop, and nothing waits for it. The test is `test_the_management_subnet_may_be_on_a_lan_too` in `tests/system/test_beside_other_settings.py`.

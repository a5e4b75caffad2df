# A router that took a new id exited if it listened on a port under 1024

**Found by** the tester of the disk fixes (a model), with `map_listen` on port 80 and a restored `identity`.

**Cause.** A new id means new listeners, and the daemon had given up `CAP_NET_BIND_SERVICE`.

**Fix.** It keeps that capability if `metrics_listen` or `map_listen` has such a port. Keeping the sockets would not do, since the management address changes with the id.

**Cost.** One more capability, on those routers only.

**Test.** `test_a_router_that_takes_another_id_goes_on_listening_on_a_low_port` in `tests/system/test_late_disk.py`.

# Tests that failed when the machine delayed a start

**Who found it.** Earlier runs of the tests [under load](../quick-and-steady-tests.md#failures-by-chance). `power-cut-and-lost-disk` failed as a valid run, and the audit broke `small_fragment.served` in the same run.
Neither record was kept, so these are causes that fit, found by a model, and no proof that they were those.

## The audit did not see a start's waits

On a machine where others were making namespaces, daemons took 6 to 13 s to log that they had started, and then up to 11 s more to take up their interfaces. The audit saw no stall in that second part,
and reported 17 mute routers. It watched only a daemon's main thread, which sleeps while another talks to the kernel. A stall that it did see gave the router 1 s from its end, though the 5 s of a start had been spent in it.

It now watches every thread until the access interface is up, and a start counts from later by the time for which one wanted to run and none did. Spinning or sleeping earns nothing.
A start that is held for over 2 s counts as a stall, toward a void run. `test_stalls.py` tries each case.

## The lab did not time its own part

It makes a router's namespace and interfaces within that router's 5 s. It now times that: 156 to 191 ms in three runs of this scenario. Over 500 ms makes a run void, but only if a deadline was missed,
so a large run that holds stays valid. The test is `LateStart.VoidsOnlyARunThatMissedADeadline`.

**Still open.** The lab does not measure the daemon's own waits for the kernel's lock. Two of those three runs were valid, and caught up in 4.5 and 4.7 s, where the simulator takes 3.5 s.

## A request to a router that was off

[Seed 390501](../last-check-of-0.5.md#findings) broke `small_fragment.served` by the check's own error. A full pool excuses a wait, and the check took the pool of the router's fragment at the phone's last request.
A router that is off has no fragment, so every other counted as long gone, and the whole pool as its share. The check now takes the last request that a running router got.
`test_a_request_to_a_router_that_is_off_changes_nothing_in_that` failed before, and a pool with room is still no excuse.

## The wait of 30 s for a lease

Its [cause](system-tests-that-failed-by-chance.md#a-phone-with-no-lease-for-30-s) is still not proved. The other guess was a stalled disk. In 19 minutes of five syncs a second, beside builds and tests
at a load of up to 136, the slowest took 0.37 s. That speaks against it, but only for that machine.

# A stale guard cut phones off after going back to 0.3.0

**Found by** the operator tester (a model), on real daemons.

**How it showed.** The lampposts had a `tc` ingress filter of the operator's, of priority 10. The district went back to 0.3.0 by the documented steps, and new phones had no internet. 0.3.0's `--clean` did not cure it.

**Cause.** A guard goes ahead of any other filter, here at priority 9. 0.3.0 knows only priority 116, so the old guard stayed first, with tables that nobody kept.
The rules that [cover a throw route](n90-network-behind-a-rule.md) would have stayed too.

**Fix.** If the kernel has such a filter or rule, the daemon does what `--clean` does when it switches to a change that 0.3.0 staged, and when it falls back to its held copy. Other routers are left as they were.

**Cost.** Such a router forwards nothing until the next daemon has started, also when it falls back to a held copy of this release.

**A kill in between,** found by reading (a model), and shown by killing the daemon at the first system call of its clean-up. The hold was ended, or the copy put back, before the clean-up, so 0.3.0 started on the leftovers.
The clean-up now comes first. A daemon that is killed before the end is still the one that starts next, and goes back again. The test's `killed-` cases failed without it.
Its tester (a model) found that a router which could not remove its held program then restarted without end. It now gives the change up after one try:
`test_a_router_that_cannot_end_its_hold_on_the_way_back_tries_only_once`.

**Limit.** An operator who stops the daemon and installs 0.3.0 by hand must run `tidemeshd --clean` first.

**A gap,** found by the tester of this fix (a model). A daemon that had been told to stop, and was draining when the switch fell due, switched but skipped the clean-up. It now cleans up whenever it has switched.
By reading, one that is killed between the switch and the clean-up still leaves the guard.

**Test.** `test_the_last_release_finds_nothing_that_it_cannot_remove`.

# A confirmed ban was on no disk

**Found by** the operator tester (a model). After a power cut 10 s after `ban` had exited 0, every router's `notices` was empty. With a full disk, `ban` exited 0 and was never saved.

**Cause.** The file was renamed into place with no sync, and a failure was only logged.

**Fix.** It is written by `os::Disk`, which syncs the file and its folder and tries again until it succeeds. `ban` and `unban` answer only then. After 8 s they
exit 1, and say that the order is in force but not saved.

**Cost.** Two syncs on every router for each change of a notice; changes that come during a write share the next.

**Tests.** The first two of `tests/system/test_saved_orders.py`, which delay and fail the syncs.

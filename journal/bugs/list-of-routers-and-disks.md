# `routers` forgot a dead router after a late disk, and ignored a failing history

**Found by** the operator tester (a model), as leads: the first seen once, the second from reading.

**Cause.** `routers` and `neighbours` were read only at the start, and the next save overwrote a file that had come since. `DISK` looked at every file but the history's.

**Fix.** Both files are watched and merged, as `notices` is. `DISK` is `failing` while the history has an error.

**Cost.** Two more files are looked at. An old backup lists routers that have since been retired as down, as it did before at the next start.

**Tests.** `test_list_of_routers.py`. Nothing tests the merge of `neighbours` by itself. `radios` is still read only at the start.

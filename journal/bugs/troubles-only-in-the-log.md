# A refused reload and a failed set-up showed only in the log

**Found by** the tester who played an engineer, and the one who reran the older cases (both models), on real daemons.

**How it showed.** `history_days` and the portal's lines were added. `systemctl reload` succeeded and no fault showed, but the daemon had refused the file, so phones browsed without
accepting the terms. A macvlan as `access`, or a mesh interface with an `ingress` queue, served nobody, and `status` called it up.

**Cause.** A signal brings no answer, and each part logged its own errors with no way to reach `status`.

**Fix.** `os::report_fault` keeps a trouble until it is mended, and `status` and the metrics list those. A refused reload and a failed set-up use it. So do four more that a reading of every
log line found: Babel's multicast group, the queues for phones' packets, the restart file and a full table of deliveries. `tidemeshd --reload` signals the daemon and waits for its verdict, and both
service files use it. The core's problems already have counters, and a disk's errors have `disk_error`.

**Rejected.** Making `--check` compare with the running daemon. procd runs it in a restart while the old daemon still drains, so a change of `mesh` would have left the router stopped.

**Cost.** None was measured. The service files change only when the package is installed.

**Tests.** `tests/system/test_faults.py`. The four further faults have no test.

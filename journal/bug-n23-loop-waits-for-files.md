# A stalled disk or an unread log stopped the router

**Found by** the stress, operator and outside testers (models). With a frozen file system and one ban, or with standard error on a pipe that
nobody read, the daemon fell silent and its neighbours gave it up.

**Cause.** Only leases had a writer thread. Notices, the history, the list of routers, the hold, a reload and the log ran in the event loop.

**Fix.** `os::Worker` runs one job at a time on a thread, and reports to the loop. `os::Disk` uses one to keep the latest version of each small
file, sync it, and try again each second; a failure, or a write of over 5 s, shows in `DISK`. The history and a reload have their own, so
that neither waits for the other's disk. The log has a queue of 512 kB, past which lines are dropped and counted.

**Cost.** Up to five more threads. A daemon that crashes loses the log's last lines if they are still queued. Small files now take two syncs each.

**Test.** `tests/system/test_stalls.py`. Its first test traces the loop's thread through bans, surveys, a stage and a reload, and fails on
any call that names the state, the configuration or the log.

**Left.** The files beside the control socket (`.undo`, `.restart`, hostapd's sockets) are still used in the loop. They are in `/run`, and the restart
file must be written before a route is advertised. A `control_socket` on a disk that stalls can still stop the router. A start reads its files before it routes.

**Expected to fail.** `test_the_event_loop_touches_no_file_beside_the_control_socket`.

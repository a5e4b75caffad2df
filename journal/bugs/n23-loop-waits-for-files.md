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

**Later.** The restart file must be written before a route is advertised, so no thread can take it, and a `control_socket` on a stalled disk stopped the router within a second. If that folder is
not in memory, the restart and undo files now live in `/run/tidemesh`, with links in their old places. The tests are in `tests/system/test_socket_on_a_disk.py`; the first replaces one that traced
the files in `/run`, which cannot stall.

Attaching to hostapd also made a socket there, for its answers. It cannot move to `/run/tidemesh`, which hostapd may not be allowed to enter, so it takes an abstract address (`test_attaching_to_hostapd_touches_no_file_beside_the_control_socket`).

**Left.** A hostapd in another network namespace, or one whose socket is named by another path than it bound, still gets a socket beside `control_socket`. A start reads its files before it routes.

# Files that were mounted or restored under a running daemon were cut or overwritten

**Found by** the operator tester (a model). With `state_dir`'s disk mounted 2 s late, 200 of 210 leases were on no disk, and `disk_error` was empty. Unpacking a backup did the same.

**Cause.** The daemon took whatever file had the name for the one that it had read. A longer lease file passed for its own with a torn tail, and was cut. `notices` and
`identity` were overwritten, also when they could not be read, and the history went on in a hidden file.

**Fix.** `os::WatchedFile` compares a file's device, inode, size and time before each write, and every 2 s. A stranger is read and merged with what the router has: its leases
as at a start, its notices as a neighbour's. Its identity is adopted. One that cannot be read is renamed to `NAME.unread`. The history begins a new file.

**Cost.** Three `stat` calls every 2 s, and two around each write. A write that finds a stranger fails, so its phone may get a NAK and begin again. The tester's script for the late disk takes that NAK for a
fault of its rig; with a client that begins again, it lost no lease in three runs.

**Tried.** Having the router catch up again, as after a pause, left phones in mid-exchange with no ACK.

**Left.** Until the disk comes, the router grants as one with an empty disk. `routers`, `neighbours` and `radios` are not merged, but learnt again, and the history from before the mount stays hidden.

**Test.** `tests/system/test_late_disk.py`.

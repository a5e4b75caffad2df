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

## Four more ways

**Found by** the tester of the disk fixes (a model), in the fix above.

| Trigger | Cause | Fix |
|---|---|---|
| The files come during a sync | The version was noted by name after the write, so the stranger passed for the daemon's own, and was cut | It is noted from the descriptor. The name is checked just before a rename, and after each sync |
| A restore over a slow link | 200 ms of stillness passed for the end of the copy, whose rest went to a file with no name | A file that was read and replaced stays open, and what is added to it is merged |
| A stop within 2 s of a restore | No last look | The daemon looks, merges and saves before it stops |
| `leases` and `notices` come just after another `identity` | The new router read them with no merge | The same, before the router is replaced |

**Cost.** A few more `stat` calls for each write, and up to five open descriptors for each file. A stop that finds a stranger takes 0.2 s more for each file, and goes on
trying for 3 s while a copy is being written.

**Left.** A file that comes between the last `stat` and the `rename` just after it is replaced unread. An id that was given up stays in `routers` as down.

## A stop in the middle of a copy

The rest of a slow copy went to a file that only the daemon's descriptor kept, and a copy that never stood still kept the daemon from saving at all. A file that is open for writing,
which the kernel shows by refusing a read lease, now gets a second name before it is replaced. Any later daemon merges it, and removes it once it is closed and saved.
Without hard links or leases, the old behaviour remains.

## A kill just after a restore

A daemon that was killed before its next look left the backup's files, without the leases and bans that it had confirmed since. No second name in `state_dir` helps, since a backup has that name too.
So `os::Spare` keeps a copy of `leases` and `notices` in `/run`, written after each sync. A daemon that finds more there than in the file merges it, as it would a restored file.
The copy counts only for the same folder, by inode and time of birth, and only if the file exists, so that a disk which was swapped or emptied stays so. A clean stop removes it.

**Cost.** Memory in `/run` for both files, and one more `write` for each append.

**Left.** A power cut within those 2 s takes the copy too (`test_a_power_cut_just_after_a_restore_keeps_both`, expected to fail). A lasting copy would have to lie outside `state_dir`, and was not built: it would
take a second sync for each lease, and double [the wear](../store.md) to over its budget. A lease also has its witness, so only a router with no neighbour loses one.
Within `state_dir`, a restore overwrites every name that the backup has, and the router cannot tell when a backup is taken. So each confirmed write would need a name of its own. Renaming the file at each write does that,
but a backup that lists the folder just before would then lack the leases altogether. That was not built either.

**Test.** `tests/system/test_late_disk.py`.

## What the copy broke

The tester of the lease fixes (a model) found three faults on real daemons.

| How it showed | Fix | Test |
|---|---|---|
| After a crash and a restore, the backup and the copy had one lease in two eras. It lost its deadline, and took the address from a running lease. | The later renewal's deadline counts. | `DeadLease.StaysDeadIfTwoFilesHaveItInTwoEras` |
| After a crash, the copy was saved over a later release's file. | Such a file gets no copy. | `test_the_file_of_a_later_release_is_left_alone_after_a_kill` |
| A clean stop removed the copy, though a full disk still lacked what it had. | It goes only if the file has all of it. | `test_a_stop_after_a_restore_that_fills_the_disk_keeps_both` |

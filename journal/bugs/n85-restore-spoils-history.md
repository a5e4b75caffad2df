# A restore with `cp -r` spoiled the history for the rest of the day

**Found by** the tester of the disk fixes (a model). A lease that was given 25 s after the restore was "not certain: the file is damaged".

**Cause.** `cp` cuts today's file in place. The daemon compared only the inode, and wrote on at its old offset, behind a hole.

**Fix.** It compares the size too, and begins a new file if that is not what it wrote. It opens the file for appending, so no write leaves a hole.

**Cost.** None. What `cp` cut off, and up to 20 s after it, is reported as not recorded.

**Test.** `GoesOnInANewFileWhenABackupIsCopiedOverTodays` in `tests/unit/daemon/history_test.cpp`.

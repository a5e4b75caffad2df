# A full disk erases newer records first

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** On a nearly full disk, yesterday's record of ports can be erased while far older history stays, or the reverse.

**Cause,** by reading. `HistoryFiles::make_room` knows only its own folder, so whichever record writes first gives way.

**Test.** `test_a_full_disk_loses_the_oldest_files_of_both_records` expects the failure.

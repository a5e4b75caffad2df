# A power cut just after a switch undid it

**Found by** the desk tester (a model), on real daemons and ext4.

**How it showed.** A router was edited, staged and switched, and lost power 6 s later. Its file ended in zeros, so it went back to its held copy. With a new program, it had none.
A power cut just after a key was added and reloaded likewise left a key file that no daemon would start with.

**Cause.** The staged copies gave way to installed files that had the same bytes only in the page cache.

**Fix.** The installed program, its file and their folders are synced at `--stage`, at `--release`, and before a copy goes. The settings and the key file are synced whenever they are read.

**Cost.** Four syncs each time.

**Tests.** `test_the_installed_files_are_synced_before_a_copy_gives_way` and `test_a_reload_syncs_the_files_that_it_takes`.

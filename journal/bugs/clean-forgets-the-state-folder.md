# `--clean` removed the only copy of confirmed leases, or stopped half way on a hung disk

**Found by** a model, on real daemons, while following a lead about the hung disk.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore, a kill and `--clean`, the leases and bans that the backup lacked were gone. It took a `state_dir` other than the default. | `--clean` did not read that setting, so it compared [the copies in memory](n56-late-disk.md#a-kill-just-after-a-restore) with the wrong folder. | It reads it. | `test_so_does_a_clean_after_that_kill` |
| With a lease file that hung, the routes and the hub stayed. | That comparison came before their removal. | It comes last. | `test_clean_restores_the_kernel_though_the_disk_hangs` |

**Left.** `--clean` still waits for a hung disk before it exits. On a held router it waits before it begins, since the settings are on that disk.

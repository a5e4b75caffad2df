# An update's spare program left no room for a hold

**Found by** the tools tester (a model), on a disk of the size that the manual asks for. It came with the fix that keeps the program before the last.

**Cause.** Only the next update removed that program. The tester also read that the leases did not get its room, nor the bundle's, which has a second name.

**Fix.** `--hold`, `--stage`, the history and the leases all take its room, and the leases remove both of the bundle's names.

**Cost.** A router that has given it up falls back to the installed program, with the earlier update's settings.

**Later,** the desk tester (a model) found that it still kept its room from bans, admissions and `restore`. Every file that `Disk` writes now comes first.

**Test.** `test_the_spare_program_gives_way`. The history's and the leases' calls have none of their own.

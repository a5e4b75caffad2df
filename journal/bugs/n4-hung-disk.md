# N4: a hung disk showed as healthy, and cost phones elsewhere their leases

**Found by** the leases and stress testers (each a model), apart.

**How it showed.** One router's syncs did not return. It said `ready` with no disk error, and firm leases in its arc ran out at healthy
routers, since it never answered a borrower.

**Cause.** A write had no deadline, and a steward answers only when its loan's save has ended.

**Fix.** A write that has taken 5 s has failed, and so does each save behind it, at once, until the disk answers. The file is then
replaced, since it may hold what was given up. The 5 s are counted second by second, so that a pause of the whole router is not blamed
on its disk. After any failure the file is tried again every 10 s, so a quiet router's `DISK` clears by itself. Renewals also no longer
depend on the steward: see K26.

At first nothing showed until the 5 s were over. The tester's script then still failed: the phones were served in 4 s, and it looked at `status` at once.
Since borrowers give up after 2 s, the write now shows from then on.

The fix then caused a bug, found by the tester of the lease fixes (a model). A replacement takes two syncs, so a disk with syncs of 2.7 s never finished one in time, and each
failure asked for another. Now a late write that gave up no save counts as done, and no save rides on the one that cleans up (`Store.ADiskThatIsTooSlowOnlyToReplaceTheFileGoesOnSaving`).

The second tester of the core's fixes (a model) showed that on such a disk the saves that ride on a replacement were still given up, so phones waited 33 s, against 18 to 22 s on 0.3.0.
A replacement now has 10 s, the time of its two syncs (`Store.NoSaveIsGivenUpWhenASlowDiskReplacesItsFile`). A disk that hangs just then still shows after 2 s, and fails its saves 5 s later than before.
Keeping saves off a replacement would not do, since those that wait behind it fail with it.

**No room for a second copy.** After a start or a failed write the file was only ever replaced, so such a disk saved nothing. Now a replacement that fails is followed at once by an append of what is new, since
the reader finds entries beyond a torn tail. Endings and the ring wait for it through failed writes. Nothing is appended to a restored file, whose clock differs, or after a write that hung.
The folder is synced before a daemon's first append, since the last one may have stopped between its rename and that sync. Each write on such a disk first fails to make the copy.
The room lasts for less than one round of renewals, and the disk is then full, and says so. Rewriting in place would last longer, and could lose leases in a power cut.
The tests are `Cramped.*` and `test_a_disk_with_no_room_for_a_second_copy_goes_on_saving`.

**Cost.** A disk that needs over 5 s for every sync now acknowledges nothing, and says so. Before, it did so slowly.

**Tests.** `Store.AWriteThatHangsHasFailedAndSoDoAllBehindIt` and `Store.AQuietRouterFindsThatItsDiskIsMended`.
`Store.APauseOfTheRouterIsNoFaultOfItsDisk` guards the fix itself, and passes without it.

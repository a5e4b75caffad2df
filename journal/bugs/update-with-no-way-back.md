# A failed update could leave a router dead

**Found by** the tester of suspicions from reading, the updates tester and the desk tester (all models), on real daemons. The exit status was a known bug.

| How it showed | Cause | Fix |
|---|---|---|
| A program that exited 0 or 2 stayed down. | The unit gave no further start, and it is the next start that goes back. | `Restart=always`, as under procd |
| A port was taken after a power cut, and 187 starts failed. | Passing a trial deleted the way back. | It stays as `previous/`. After five failed starts that has a try, and then the installed program. |
| `--version` hung, and so did the daemon's stop. | No time limit | 10 s |
| A kill between two renames lost the earlier update too. | With no `current/`, the trial counted as crashed. | The trial is first marked as passed, so it only begins again. |
| On a read-only disk, a bad trial ran for ever. | The files alone said what was in use. | The start's choice is kept in the environment. A start that cannot be counted runs the earlier program and settings. |
| A hold kept a failed program, and a switch counted as a crash. | Neither knew of the trial. | `--hold` refuses during one. |
| A package that was installed during a trial passed it for a broken update. | The start was counted before the program was chosen. | That trial begins afresh. |
| A sound update took down a router that had a misspelt key in its file. | Nobody asked whether any program could start. | The daemon checks its files and surroundings first, and is `unable`. |

A later fallback changes no file, since a missing key file makes every program fail. If the earlier program starts after it too has failed, it restarts at once, so that the update has another try.
An update's own program makes the choice when 0.5.0's installed one has left none.

**Rejected by argument.** An installed program that stays as the trial's parent needs the package too, and must pass on signals and systemd's messages. An exchanging rename is missing on JFFS2.

**Cost.** Room for a third program, which is given up when the disk is full. Under systemd a bad file is now tried every second. Five kills within a minute of their starts look like a failing update.

**Tried and undone.** In 2bb8e6f0, a router that stayed alone after a boot tried the earlier program and settings, and then the update again. A tester (a model) showed three harms with a sound update and a neighbour or uplink that only came late:
[erased history, captive phones let out](fallback-erases-history.md), and, if the neighbour lost power once more, a router left without its portal until its next boot. The first two were mended. The third shows that being alone proves nothing about an update, and it takes only a storm, where the old bug takes a bad update.
[The second attempt](update-works-badly-after-a-boot.md) keeps the portal. `test_a_router_that_boots_alone_keeps_its_update` takes the place of that commit's tests of a late neighbour and a lone border.

**Tests.** `tests/system/test_update_mishaps.py` and `test_update_from_last_release.py`. Their power cuts keep unsynced writes.

# `restore` could not tell whose backup it was

**Found by** the desk tester and the tester of suspicions from reading (both models), on real daemons.

| How it showed | Cause | Fix |
|---|---|---|
| A router took a running router's id. | One shared MAC address, such as VRRP's, was proof. | More addresses must agree than differ, and well-known ones do not count. No id is taken that is in reach. |
| A virtual machine's own backup was refused. | Its lasting addresses are locally administered, and were not recorded. | They are. `--take-id` serves where nothing agrees. |
| One flipped bit changed the id. | No checksum | The id has one, on a line that earlier releases skip. |
| A restore just after a wiped router's start failed, as the audit found. | The daemon had not yet written its id. | `restore` waits for that. |
| The router was no longer enrolled. | The manual had the enrolment first. | It comes afterwards, and `restore` says so. |
| History came back with `history_days = 0`. | `restore` did not ask, and the daemon removed it only at a start, before a late disk. | `restore` asks, and the daemon looks every 2 s. |

**Cost.** A router with two cards, one of them new, needs `--take-id`. A backup by 0.5.0 has no checksum, but its id is mostly an interface's address, and so is in the file twice. One that differs from it by a byte needs `--take-id`.
Asking that for every id that is not there twice was tried first, and broke the restore of an id that was set by hand.

**A wrong guess.** Damage to any other id in such a backup seemed beyond telling. A router of 0.5.0 that drew the id X at random, or was given it by hand, writes the same files as one that had Y, whose id was then damaged to X.
The first must be restored.

**A second reader (a model)** disagrees. 0.5.0's lease file lists the ring's routers, its own among them, under checksums. So the first backup has X there, and the second Y. `restore` now asks for `--take-id` if that list lacks the id.

**Tests.** `tests/system/test_restored_id.py` and `IdentityFile.*`.

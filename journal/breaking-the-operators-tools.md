# Breaking the operator's tools

A tester (a model) that wrote none of the code tried [the switch and `restore`](hold-stage-restore.md), [`history`](history-lists-what-was-heard.md) and `forget` on real daemons,
at d5621b6b, on a machine with up to four times as much work as cores.

## What broke

| What was done | What happened | Fix |
|---|---|---|
| Restored 2 MB of history onto a 1 MB disk | It filled the disk. The router granted no lease and saved no ban, and refused every later restore. | A restore leaves room for two lease files and up to 256 kB, and takes the newest history first. |
| Restored an old backup after every disk was lost | `history` named phones that had long gone as `then`, with a time of grant that never was. One of those addresses was another phone's by then. | A lease from a disk is `perhaps` until its phone is seen. |
| Cut a tar file between two of its files, as a broken pipe can | Exit status 0, with no leases restored. GNU tar does not miss its end blocks. | `restore` looks for them. |
| Unpacked into a full `$TMPDIR` | A sound backup was called damaged. | It names the folder, and changes nothing. |
| Cut a gzip file | "Damaged", with an empty cause: gzip begins its complaint with a blank line. | That line is skipped. |
| Killed `restore` at a sync | Each kill left a folder in `state_dir` for good. | Restores take turns, so the draft has one name. A second one now waits instead of failing. |

Their tests are in `test_restore.py` and `test_history.py`.

Every lease from a disk could have been `perhaps` until its renewal. But after a switch or a blackout all leases are from disks, so for half an hour `history` would have named nobody.
Locations are not saved, so one shows that a phone has been at that address since. The mark is `^disk` because 0.4.0 and 0.5 both read past it.

## Authentication

`--stage` refuses a change of `authentication`, and the manual said to change the farthest routers first. That keeps phones apart for as long as the round takes.

| Way | Cost |
|---|---|
| A switch again | A router that was off cannot hear the order, unless 0.4.0's passwords for unsigned Hellos come back. Not built. |
| Edit every router, then reload all at one moment | No code. A router that was off starts on its edited file. One that restarts early is apart until the moment. |

On a ring of four, the second lost none of 149 pings with the reloads together, and none of 564 with them 3 s apart, going off and on. So the manual now gives that.
Its `ssh` and `systemctl` lines were not run; the test sends the signals itself.

## What held

- **Forms of backup.** Tar with and without leading folders, with absolute names, pax, BusyBox's, gzip, xz, a wrong ending, pipes, a link to a folder, and names with spaces, colons and accents.
  A zip file, an empty input and a tar file with `..` in its names are refused.
- **Restores under load.** Three routers took 16 restores of backups that were made as they wrote, and were all killed during five of them. All 650 acknowledged leases were kept, and no lifted ban came back.
- **Dead leases.** A backup, of this release or of 0.4.0, took no address from a running lease, on the same disk or an empty one, and a TCP transfer went on.
- **History.** In five runs of 72 s, phones moved among four routers of a line of 4 or 12, through restarts, a split and a restore. Each address was then asked about for every half second: 6,912 questions.
  No answer named a phone that had never had the address, or named only another phone than the one that had it. Each lease that was missing had a gap or a short count of routers beside it.
- **The upgrade from 0.4.0** kept every lease, and a ping was lost for about 1.5 s with either kind of routes.

## Wrong guesses

- The first check of the history found 31 "wrong" answers in one run. It took a lease to end when its phone was told, but the table keeps it 2 to 3 s longer.
  It also missed the late ACKs of a router that was starting. With both mended, three answers of 1,440 remained: one lease, listed 2 s too long, just after the recording router's restart. That was not traced.
- The first fix always kept 256 kB free, and so refused every restore on a disk of that size. It now keeps at most a quarter.
- One router's backup was expected to bring back the district's leases. It has only that router's share, as the manual now says.

## Left as it is

- With plain routes and no hostapd, a phone that only answers is lost at a switch until it sends. A download to it stood still for the whole minute of the test. The manual says so, as 0.4.0's did.
- A lease from a disk that loses to another is listed as `then`, with the note that it lost.
- An interrupted `restore` leaves its folder in `$TMPDIR`.
- A backup that has lost its `identity` cannot be told from another router's.
- Against a held 0.4.0 daemon, `history --json` prints the old answer, and exits 1 even if that names a phone.

# Updates and revocation, tried by someone who did not write them

## The problem

Signed updates, `enrol` and `revoke` had only their authors' tests. Nothing had run two different builds of wire version 5 in one mesh, and no update had been given to an OpenWrt package.

## How it was tried

The manual's commands were typed at 4 to 12 real daemons with a border and a phone, and their answers were read. A power cut was SIGKILL, `--clean` and a new boot id, so it lost no unsynced write.

These did no harm:

- 14 rounds of power cuts during an update of 12 routers, in two runs, once of all routers together.
- A cut of all routers 0, 0.03 and 3 s after `revoke`, with two full disks. In the first, no other router had heard of it.
- A full disk at the router that is given the command. Both commands say so, and the revocation holds.
- A lead, or an updated router, that returns with an empty disk.
- The same bundle four times, at two routers; the same `revoke` five times in a second; wrong file names and router names.
- A program that aborts, or does not run at all.

## What was wrong

| Seen | Cause | Choice |
|---|---|---|
| After two routers had traded names, `revoke` shut out the wrong one and exited 0. | It knew only the names from the enrolment. | Both names count, and one that fits two routers is refused. The present name alone would let a thief hide, or take another's. `--force` makes no survey, so it takes only ids. |
| A revoked router took `revoke`, and said that a key was on its way to four routers. | Nothing checked. | It refuses signed commands. By the code, it would also hand its neighbours a key that they cannot pass on. |
| A trial began anew at every boot. | A boot was taken for a power cut, but a program may crash the kernel. | The fourth in a row ends it. Ending it at the first would let one flicker stop an update. Four is a guess. |
| A mistyped key in the settings was reported as the end of the list of valid keys. | A long reason lost its start, on the guess that a path comes first and the cause last. | The folder is left out, and the start is kept. |
| A full disk was once reported as a missing bundle. | A read for a neighbour was queued behind the write that failed and removed the file. | The first trouble stands. |

Two were left. A router that missed a good update does not get it once a later one has stopped: serving two bundles would cost every router the flash for a second.
A program that exits with status 0 or 2 by itself is not restarted by systemd, so it does not go back. Ours goes back before it exits so.

## Adjacent releases

A second whole build, with changed headers, would be the truest next release, but would compile every file again. `tests/next_release` alters nine source files, where all messages pass, for about 40 s of processor time.
Its field therefore goes on every message that has room, and a new message is covered with no more work. It does not read its own fields, so the defaults for missing ones rest on the unit tests.

Writing it showed one message that cannot simply grow at its end: an answer to a handover leaves out its last four fields. A byte that says so would have changed every simulated run's timing.
Today's reader already takes zeros there for an answer, so the wire stayed, and the manual gives that rule.

One run of the whole audit with `--mixed`, on seed 2, held every promise on 21 routers. Twelve routers were also updated to that build by a bundle, after a revocation and with one off and one cut away, while a phone walked with a download.

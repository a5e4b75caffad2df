# A claim from a disk is a record of its own

**Problem.** In 0.4.0 a disk's copy of a claim was the same record as the running one, with a longer life. So copies differed, routers published them again to agree,
and a dead claim ranked as high as a running one. Seven known issues came from that, and each fix had added a rule: `reconcile`, eight stamps of slack in every ending,
a rank for 0.3.0's files, and a weakest claim for a prefix that had been advertised.

**Rule.** The deadline is part of the record, and marks it as *recalled* until the phone renews. The order is firm, then not recalled, then generation. No router lengthens a claim.
A prefix from a recalled claim is advertised for 300 s, since Android ignores one of under 180 s.

## What each part gained alone

| Change | Gain |
|---|---|
| The mark and the rank | A backup's dead lease no longer beats a running one when every disk was lost. No test breaks. |
| No lengthening | Nothing but less code. Three tests of lengthening go. |
| An idle router writes its clock each minute | `dead-lease-after-every-router-was-off` goes from 20 failing seeds of 20 to none. |
| The log of grants jumps to a fixed mark after the disk | A gap of 1 s in a disk's flood no longer passes for its end. It replaces a guess of 500 bits a lease. |
| The disk is published after 3.5 s at the latest | See below. |
| A retired location is final | `running-claim-revives-crossed-locations` loops on no seed of 20, where it did on 19. A router now repeats a leased sleeper's location. |

## Options that lost

| Option | Why |
|---|---|
| Recalled ranks below tentative | Running firm leases lose their addresses after a power cut. Two scenarios break, and 3 of 1,000 `--conflicts` seeds against none. |
| The same, until the phone's request vouches for it | One scenario breaks, and 5 of those seeds. |
| Wall-clock time | It needs a battery clock, and one that is ahead would end confirmed leases. It does not mend the backup's case. Seven tests break. |
| A disk's flood ends with its first record that is not recalled | By reasoning. Copies from several disks supersede each other, so a run may end in a skip in the middle of a disk. |
| Of two recalled copies, the earlier deadline stands | By reasoning. A disk's entry also covers the earlier renewals that it replaced, and one of those may be longer. |

## Wrong guesses

- **That copies no longer need to share their life.** The deadline is in the record, so it seemed that copies were alike. The model found two routers that renew a lease with one stamp,
  one of them with time in hand for a slow save. The phone may have heard of the longer, so `share_life` stays.
- **That the prefix could be capped where the lease's time is read.** The advertiser then takes the lease to be running out, and to have been renewed at each look, so by reading it would probe and advertise every few seconds.
  The cap is on the lifetime that is advertised, and a test counts the advertisements.

## A lease that its own granter lacked

`explore --slow --first 310001699` found a router without five leases that it had acknowledged, 7 s after a restart. Nothing was lost. Its only link had a round trip of 0.5 s and kept failing,
so it had not caught up, and it published its disk only after that. The wait spares the flood what others have, but nothing bounded it. A recalled claim does no harm if it comes early, so the wait now ends after 3.5 s.
That router's phones still wait for the catch-up, which is the known issue of a start behind a very slow link.

## Leases that a recording found missing

A record of 0.4.0 with no allowances had leases missing in 54 looks, and ended early 32 times, none traced. That record is gone, so two new ones were made, of 21 daemons for 11 minutes in all.
They had power cuts, splits and old disks, in a /17 and a /24.

| Finding | Count | Trace |
|---|---|---|
| A table lacks a lease, or its last renewal, after its granter's death | 64 of 9,025 | In all 64 every router had lost power, and the granter was still off. No lease was missing in 7,082 looks where a router that had it stayed up or all were back, nor in 15,223 after a merge. |
| A table lacks a lease of its own fragment | 2 of 98,817 | One lease, which had just lost a conflict. |
| A lease ends early, with no rival that a phone still held | 22 of 1,651 | In 17 the phone had been parted from its granter. Five lost a conflict to a lease from across a split that [had been released](releases.md). |

So none was a lease that a disk had lost. Of the 17, only the fact of the parting was checked.

## Cost

A recalled claim changes rank when its running record comes. So at a merge, two routers can name different winners for as long as the second of two rivals' records is on its way: 4 ms in `explore --conflicts --first 630102974`.
A promotion has always done the same. The `lease` event now says whether a claim is recalled, so the lab takes that for news too.

A file with no deadlines, as 0.3.0 wrote, gets them by the present clock. So a dead lease from one runs for up to a lease length, and loses to running ones.

## A loser that comes back

The second reader found a step back from 0.4.0. A recalled claim that loses to a running one stays in the tables, since only its phone's router revokes a loser, and its phone is gone. After a blackout both were recalled, and
generations decided. Those are in the wrong order if the dead claim is from another era: a backup from before every disk was lost, or a file of 0.3.0. `UpgradeAndBlackout.*` has five such histories.

**Rule.** There is a third rank, *doubted*, below recalled. A router that sees a claim lose only for being recalled saves it as doubted, with the winner. A claim from a file with no deadlines starts so.
The running record supersedes a doubted copy like any other, so nothing is ended, and no quorum or wait is needed. The mark is not flooded until a disk is read.

| Part | What fails without it alone |
|---|---|
| Saving the outcome | The history with a later release's backup. The model also finds a blackout that changes a winner. |
| Doubting 0.3.0's files | The one in which the backup is restored during the blackout. With a later file that one is [a limit](limits-of-leases.md). |
| Saving the running record over a doubted one | A true winner whose recalled copy came first loses at the next blackout. |

These lost by reasoning, and were not built.

| Option | Why |
|---|---|
| A fragment of ten revokes the beaten claim | Its running record may be beyond a cut, and would then be ended though it wins. It needs a ballot and a timer, and does nothing in a small district. |
| The winner takes a higher generation | That is a claim with no request, and it would beat the rival's running record too. |
| Mark the loser by an era that no clock has, as 0.4.0 did for old files | It needs no new field, but throws the deadline away, so a disk that was off for hours would bring the claim back. |
| Rank recalled claims by when they were last saved | Two running rivals would then be ordered by chance after a blackout. |

**Wrong guess.** That it took a backup or an old file. The model had no recalled claims at all. With them, it showed the same reversal after one split and one restart, between two tentative leases.

**Cost.** Every router writes two entries for each such conflict, and again when the winner renews.

## Clocks and landmarks in 0.6

No router can use up the clock's range. Jumps are free up to a reading of 17 years, and beyond that are held to 30 days a day.
A clock that reads under an hour may jump to 27 years, so that a new router can join. For example, a router starts with a disk
that says 28 years. The others keep their own clock, and go on taking its leases. They drop its locations, and count that in
`clock_ahead`, so its own phones get no packets until you empty its `state_dir`.

After a blackout no router has kept the era running. So a disk also has a *landmark*, which ties the era to the machine's
uptime and to the wall clock. One machine that has not been booted since dates every disk in its fragment. The wall clock counts if the
kernel called it synchronised then, and does so again. Neighbours pass such landmarks on with their eras. But it may still be wrong, so it ends no lease. One that it shows to be over
is not renewed as firm by a small fragment, and gives way to a rival.

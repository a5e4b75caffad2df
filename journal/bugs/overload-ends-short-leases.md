# Overload ended short leases

**Found by** the explorer, at a router that was 40 times slower than a server, and by a recording on links of 48 kbit/s. The seed had moved, and the recording was not kept.
`tests/known/overloaded_renewals.py` shows both in the simulator. Of 300 phones that stand still on leases of 30 s, 286 lost theirs on thin links and 95 at starved routers.
**It is still open,** though [fewer do at starved routers](#starved-routers).
The lab had missed most of this, since a slow link lengthens the 4 s that a request may wait.

**Causes.** A renewal had three waits that knew nothing of the time that its phone had left.

| It waited for | What happened | Now |
|---|---|---|
| A witness | Full queues dropped most letters. One claim was saved and flooded six times in 48 s, and never acknowledged. | It still waits, and that alone loses as many leases. |
| Ten routers | A ballot may take 6 s and more, and a tentative lease of 10 s has 5 s left. `found-confirmation-over-slow-links-in-a-crowd` passed while 11 leases ran out. | It is renewed as tentative. |
| The steward | The phone's last renewal had not come, so its claim ran out here, once in the middle of the wait. It gave up, and its DISCOVER got another address. | The address rests for that very phone, so it gets it tentatively. |

**What failed for ballots.** With a quarter of the time left for ten routers, three scenarios with slow links promoted nothing. With three fifths, one still never did, since every ballot was too slow. So a late ballot now serves the next renewal, for as long as it would have served its own.
A phone that asked in its last second got no time for a ballot at all, and 12 seeds of 2,300 missed a promotion. Haste cannot save such a lease, so it waits as before.

**The check.** `small_fragment` now allows a tentative renewal over slow links, if the phone had waited for half of its time. Where the lease need not be known, a starved router or a faulty disk excuses it too.

**What to try next.** Letters would get through far more often if the routers' own traffic kept to a link's real rate. Its budgets go by `link_kbps`.

**A new lease that is renumbered.** A phone can also reconnect at a router that has yet to hear of its lease, while the steward is silent. It gives up after 5 s, and gets another address.
That is [a limit](../limits-of-leases.md): the phone looks like one that names a stale address, which the steward has just lent to another.

## Doing without a witness, and why that went

b5bcbbad acknowledged a renewal whose witness was silent for 1 to 7 s. It told 3 minutes at most, or the time that the lease had left, since the address would rest that long if the granter lost its disk.
No standing phone then lost its lease, under either overload. Phones that roamed before each answer still did. With 600 that each roam every 10 s, for 100 s, this many leases ran out:

| Overload | `lease_s` | Before that commit | With it |
|---|---|---|---|
| 48 kbit/s | 30 | 802 | 237 |
| 48 kbit/s | 60 | 396 | 42 |
| 48 kbit/s | 120 | 41 | 7 |
| 48 kbit/s | 3,600 | 0 | 0 |
| 400 times slower | 30 | 663 | 209 |

It weakened `lease_saved`, and the guess that the rest covers the loss was wrong. A second reader (a model) found four holes, the last three by reading:

- The claim is saved at full length, so a second request took it for the time that the lease had left. With the neighbours' disks hung, a phone was told 370 s and then 587 s. After a blackout in which the granter lost its disk, another phone got the address (`reconnections-with-no-witness`).
- With `lease_s` under 180, a canvass ends the rest after 10 s.
- The rest bars no phone that names the address.
- A reconnection can be a first grant, and then nothing rests.

The first hole was older than that commit, in the answer to a reconnection that waits for a disk. So a router now keeps, for each of its claims that lacks a witness, the end that had one, and tells only that.
A restart forgets this, and gave the same duplicate (`reconnection-after-a-restart-with-no-witness`). A claim that is no newer than the lease file was at the start is therefore told for 30 s at most, like one from a disk.

**The lab missed the duplicate.** Its check of grants needs the two routers together from one ACK to the other, which a blackout breaks. Its check of spread expects no witness while no neighbour's disk works, so it excused the lease that was lost with the granter's disk.
Both scenarios therefore use an `expect` line. The lab also took every short ACK for a tentative one. A late one, to a firm phone that reconnects, now counts as firm if it is under half of a tentative lease.

## One disk was all

If the granter's disk hung, one other router's stood in, and a second got only 1 s. The loss of that one disk in a blackout gave a duplicate (`only-disk-that-saved-a-renewal-is-lost`).
The rule now has no such case: an ACK needs two disks, unless its router is alone. So where only one disk in reach works, renewals go unanswered at every router, as they already did at that disk's own.

A search then waited 16 s for a second disk though the router's own had recovered (`--delays --most-routers 5` 2200087), so it now tries that again each second.

The first scenario met a second hole too. The reconnecting phone was told the time of another router's renewal, which had no witness. A router now takes another's claim to be on two disks only once its own disk has it, and not if that stood in. Otherwise it tells 30 s at most.
To tell the claim's earlier end would be exact, but the table drops that, and a first lease has none. To flood a claim again once it is witnessed would double the flood.

## Starved routers

Standing phones of 300 that lost a lease at routers 400 times slower than a server, on three seeds:

| Rule | Lost |
|---|---|
| As it was | 101, 95, 133 |
| A search for a witness lasts 16 s, and not 8 | 108, 93, 128 |
| Its pauses double | 91, 94, 136 |
| An ACK may be as short as half a lease, and not only seven eighths | 43, 38, 25 |
| All three | 17, 23, 16 |
| The same, but pauses grow only after two late answers in a row (built) | 53, 29, 42 |

A renewal that took 6 s was thrown away and begun again, and took as long again. Pauses that always double would reach only six of eight neighbours in a reconnection's 4 s, when disks hang and nobody is slow.
In the runs that are left, links are dropped between starved daemons, and letters with them.

## A steward whose disk hangs

The explorer then found a fourth wait (`--delays` 72007237). A steward said nothing until its loan was saved, or had failed to be, which takes 5 to 10 s on a disk that hangs. A phone that had walked across a split gave its lease up.
A loan stands though its save fails, so for an address that is in use the steward now waits only 1 s (`named-address-at-a-steward-whose-disk-hangs`).

## A lease from a disk, on a slow disk

A phone that reconnects was told its time left after 2.5 s, but [not if only a disk vouched for it](renewal-waits-for-the-table.md), since that claim may yet be cut short. It then gave its lease up.
It is now told 30 s at most, which the renewal that is being saved covers moments later (`SlowDisk.ALeaseThatOnlyADiskVouchesForIsToldForHalfAMinute`).
If the router dies first, and the claim proves to be over, the phone is on credit for those seconds.

## A pair of routers

A second reader (a model) showed that the rule of two disks ended every lease in a fragment of two with one hung disk, which breaks `address_kept`.
With no third router in reach, the stand-in's disk is now enough again, as a lone router's own is (`renewals-in-a-pair-with-a-hung-disk`).
Where there are more routers and only one disk works, renewals still waited. [One rule](one-disk-renews-nothing.md) has since replaced both cases.

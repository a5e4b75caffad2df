# Overload ended short leases

**Found by** the explorer, at a router that was 40 times slower than a server, and by a recording on links of 48 kbit/s. The seed had moved, and the recording was not kept.
`tests/scenarios/overloaded_renewals.py` shows both in the simulator. Of 300 phones that stand still on leases of 30 s, 286 lost theirs on thin links and 95 at starved routers. Now none does.
The lab had missed most of this, since a slow link lengthens the 4 s that a request may wait.

**Causes.** A renewal had three waits that knew nothing of the time that its phone had left.

| It waited for | What happened | Now |
|---|---|---|
| A witness | Full queues dropped most letters. One claim was saved and flooded six times in 48 s, and never acknowledged. | After 1 to 7 s the phone is told 3 minutes at most, or the time that it had left. |
| Ten routers | A ballot may take 6 s and more, and a tentative lease of 10 s has 5 s left. `found-confirmation-over-slow-links-in-a-crowd` passed while 11 leases ran out. | It is renewed as tentative. |
| The steward | The phone's last renewal had not come, so its claim ran out here, once in the middle of the wait. It gave up, and its DISCOVER got another address. | The address rests for that very phone, so it gets it tentatively. |

**Why a witness can be done without.** In one history the granter loses its disk before its flood has left, and the ACK should have waited. In the other it does not, and the wait costs the lease.
The router cannot tell which is coming. But in the first the address still rests for 3 minutes beyond the claim that others have, and the phone keeps its packets. A new phone has nothing to lose, and still waits.

**What failed.** With a quarter of the time left for ten routers, three scenarios with slow links promoted nothing. With three fifths, one still never did, since every ballot was too slow. So a late ballot now serves the next renewal, for as long as it would have served its own.
A phone that asked in its last second got no time for a ballot at all, and 12 seeds of 2,300 missed a promotion. Haste cannot save such a lease, so it waits as before.

**The check.** `small_fragment` now allows a tentative renewal over slow links, if the phone had waited for half of its time. It also allows one after 3 s where the lease need not be known.

**What is left.** A phone that roams before each answer can still run out, since every router begins afresh. With 600 phones that each roam every 10 s, for 100 s:

| Overload | `lease_s` | Leases that ran out before | After |
|---|---|---|---|
| 48 kbit/s | 30 | 802 | 237 |
| 48 kbit/s | 60 | 396 | 42 |
| 48 kbit/s | 120 | 41 | 7 |
| 48 kbit/s | 3,600 | 0 | 0 |
| 400 times slower | 30 | 663 | 209 |

Letters would get through far more often if the routers' own traffic kept to a link's real rate. Its budgets go by `link_kbps`.

**A new lease that is renumbered.** A phone can also reconnect at a router that has yet to hear of its lease, while the steward is silent. It gives up after 5 s, and gets another address.
That is [a limit](../limits-of-leases.md): the phone looks like one that names a stale address, which the steward has just lent to another.

## A steward whose disk hangs

The explorer then found a fourth wait (`--delays` 72007237). A steward said nothing until its loan was saved, or had failed to be, which takes 5 to 10 s on a disk that hangs. A phone that had walked across a split gave its lease up.
A loan stands though its save fails, so for an address that is in use the steward now waits only 1 s (`named-address-at-a-steward-whose-disk-hangs`).

## A lease from a disk, on a slow disk

A phone that reconnects was told its time left after 2.5 s, but [not if only a disk vouched for it](renewal-waits-for-the-table.md), since that claim may yet be cut short. It then gave its lease up.
It is now told 30 s at most, which the renewal that is being saved covers moments later (`SlowDisk.ALeaseThatOnlyADiskVouchesForIsToldForHalfAMinute`).
If the router dies first, and the claim proves to be over, the phone is on credit for those seconds.

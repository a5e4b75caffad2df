# One rule for who owns an address

This replaces most of [leases-and-conflicts.md](leases-and-conflicts.md), [addresses.md](addresses.md) and
[sleeping-phones.md](sleeping-phones.md), which describe 0.2.0 (9e51378).

## How the old design failed

0.2.0 wanted three things: a winner that is a pure function of the claims, revocations that are final, and that a claim known only from a
disk evict nobody. They cannot all hold. To meet the third, a router had to guess whether a silent phone still used its lease. Each guess needed an
exception, and it ended with 76 named durations, 18 places that wrote claims, and recalled, stretched, sure and adopted claims.

20,000 explorer seeds passed, because the checks mirrored the guesses. Yet on real daemons a station with a static address took a firm lease after a granter's
crash, a late ACK or a power cut, nearly every time. On slow hops one fragment granted 6 to 166 addresses twice, since a silent steward counted as a yes.
With [strict checks](strict-checks.md), the old router fails 19% of the explorer's seeds.

## What replaced it

The last two wishes are dropped. A saved claim is a lease, and a station is served, on credit or barred as the table says. The rest of the design is the
answer to one question: how can only one router hand out an address, with no timer shorter than minutes?

**Who asks whom.** Three shapes were weighed.

| Option | Outcome |
|---|---|
| Offer from the table at once, and ask the steward at the REQUEST | Not built. In `arrivals` about 200 draws are in flight among some 3,000 free addresses nearby, so one offer in 20 would end in a NAK. |
| Loans of several addresses in advance, as in 0.2.0 | Not built again. An unused address must then be kept for minutes, and a /28 would not fill. |
| **One loan for one phone, asked for at the DISCOVER, beside the confirmation** | Chosen. New, wished-for and named addresses, promotions and risky renewals all use the same message. |

The guess was that a round trip for each phone would cost DHCP time. It gained: in the simulator's `arrivals` at 300 routers (seed 7), the median went from
56 to 40 ms and p99 from 157 to 119 ms. A confirmation no longer carries addresses, so it starts at the DISCOVER and one ballot serves everyone. Flash wear in that
burst rose from 157 to 204 MB a day, since a lender saves each loan.

**Ring changes.** A newcomer's arc was someone else's a moment ago.

| Option | Outcome |
|---|---|
| Wait some minutes before using the arc | At a first start every router is new, and nobody could grant. |
| Ask the predecessor, which answers once it is itself open | A cycle at a cold start. Breaking it takes a founder, and a chain of 1,200 round trips. |
| A roll call of the fragment | 1.4 million routed messages after a power cut. |
| **Be heard by the three predecessors, whatever their state** | Chosen. No chain and no founder. It fails only if four neighbours on the ring are all new, and the router before them has heard of none. |

**Releases.** A RELEASE must not end the lease that the phone gets next, from a router that has not heard of it. Stamps cannot order the two, since a side that was blacked out lags.
Ordering by expiry fails too: travel lengthens a lifetime by up to 250 ms a hop, so routers would disagree. So each DISCOVER draws a nonce. That leaves a record behind at
each of Android's reconnections, and a rule drops one that a later record outlasts by 30 s.

**Absent owners.** When a fragment has nothing else, a stand-in hands out an absent router's addresses. Tentative leases there would never evict anyone, but
a dead owner's old disk would then beat the running lease, and a fragment of 600 routers would hand out two-minute leases. So an address that the stand-in draws is firm. One that the
phone names is not, or any stale lease file could take an address from the far side.

## The model

`tests/model` runs the router's own `Ownership` value. The flood, the disks, routes, the quorum and witnesses are modelled. Taking away each of ten safeguards gives a fault:

| Without | Fault |
|---|---|
| One loan at a time; saving a loan first | A running firm lease is beaten |
| Silence not being consent; the introduction; wariness after a restart | One fragment grants an address twice |
| Asking the steward before a risky renewal; generation 0 | A running firm lease is beaten |
| A fresh nonce | An acknowledged lease is gone |
| The last look before the ACK | An ACK for a phone that does not win |
| Absent addresses last | Invariant 7 |

With every safeguard in place, these searches are exhaustive and find no fault (ba89f46, except where 15a788e is named). A search with two crashes did not finish.

| `tidemesh-model` | States |
|---|---|
| `--resident --requests 2 --crashes 1 --ages 2` | 163.9 million |
| `--resident --requests 2 --stale-requests 1 --releases 1 --waits 1` | 21.7 million |
| `--requests 2 --stale-requests 1 --crashes 1 --lost-disks 1` | 10.8 million |
| `--newcomer --requests 3` | 53.4 million |
| `--requests 2 --stale-requests 1 --cuts 1 --waits 1` | 79.1 million |
| `--requests 3 --stale-requests 1 --offers 1` (15a788e) | 53.5 million |
| `--requests 3 --timeouts 1` (15a788e) | 126.4 million |

The first of them had found a fault in a shortcut of ours. To cure the loan that blocked an address's winner (below), the steward let the winner pass any loan. But
the winner that it knew could be an old claim from a disk, which was then renewed while the address was out on loan. A loan now yields only to a claim that is newer than the loan.

One search never ended, and that was a finding: a borrower that could not use a loan asked the same lender again, which offered the same address, with a new ticket each time. On real links that is a
loop at the round trip's rate until the flood arrives. With the lender passed over, the search has 240,379 states.

Two exceptions are built into invariant 6, because no router can do better: a stand-in's loans, and last-resort loans of an owner that has lost its disk.

## What the model could not see

It has no store, no real timers and no stations. The explorer and the audit found these in the first hour:

| Fault | Cause |
|---|---|
| A lease was lost | A router was both steward and witness. The loan and the claim share a name, and the loan's end erased the claim when the file was read. |
| A released lease came back after a power cut, and evicted the next | Endings waited 30 s for a write, and the address rests for 10. |
| Granted twice | An owner woke from a 3 s pause, and handed out what its stand-in had just given. It now introduces itself again. |
| No offer for 12 to 35 s | Probably a loan left over from a split, which blocked even the address's winner. |
| No address for 38 s on slow hops | Lenders were given up after two tries. Capping the backoff at 0.5 s caused that; with no cap, a dead lender held a phone for 8 s. Retries are now capped, and patience is not. |
| A firm lease among eight routers | One ballot counted an answer from before a kill and another from after a resume. Two ballots for every retry mended it, but took a join beside a cut from under 220 ms to 664. Letting only a router's first answer count as prompt mended it at no cost. |
| A prefix outlived its record | Of two copies of a record, the shorter-lived was kept. The property test had shown it, and its generator was wrongly narrowed to hide it until a second reader objected. |

## What it did not achieve

The aim was half the code and 20 durations. The same files went from 3,277 lines to about 3,400, with 25 durations. `Presence` halved, but the ring, the introduction and typed messages are new.

In this first version, an expired firm lease on a disk that starts out of reach beats a running tentative one at the merge. Ranking by stamps would mend that, and would let a tentative lease beat a running firm
one from a side whose clock lags. A flag for records from a disk would mend it too, and is where 0.2.0's trouble began.

## Clearing the explorer

The first version of this rule failed 95 of 126,000 fresh seeds, a quarter from each mix. Each batch was sorted by kind, shrunk and traced, and the commonest cause mended first.
About half the failures were the routers' presence logic, and others were checks that asked what no router can know. These were the rest.

| Failure | Cause | Cure |
|---|---|---|
| Tables differ at the end, with no fault at all | Every hop added 250 ms to a lifetime. The table rounded it up to a millisecond, and the next send rounded that up to a tick. 56 hops outlasted the 10 s rest. | The reader rounds down to a millisecond. |
| Tables differ after a power cut | See *Copies* below. | |
| A pool is full with addresses unclaimed; a phone's own address is refused | Dead loans: a lost GiveBack, a restarted borrower or steward, a late copy of a question. On real daemons 5 to 16 of 253 addresses lay idle for minutes. | See *Recalls* below. |
| No offer, for ever | Two routers remembered different absent seats, so one asked for a grade that the other did not have. | A refusal says which grade is left. That also saves two round trips at an empty lender. |
| No offer for 6 to 9 s after a merge, or amid restarts | A search resumed at its last grade, found nothing there, and shut the router's other searches out for 0.5 s; 18 phones took turns. And it waited for a restarting router's unused addresses, which that would never lend. | Each step starts from the best grade, and "not ready" rules out only that one. |
| No lease, for ever, in a crowd on slow links | A proof of ten needs two round trips, and ballots were forgotten after 5 s. | They are kept while a request waits on them. |
| Seconds lost after one pause | The pause was measured as a round trip, and witnesses and introductions waited for that long. | A trip ends when its answer reaches the machine, and those retries are capped. |
| Granted twice just after a merge | The owner lent what its stand-in was lending: 5 of 150 dice on one scenario. | It introduces itself again: 0 of 150. |
| Sleepers deauthenticated, or not, by a wrong guess | A phone walked on during DHCP, and its first router saved a claim seconds later. | The offer waits for the confirmation, and a late rapid commit gets an offer. In the simulator's full-size `arrivals` (seed 7, 35 s) that takes the DHCP p99 from 135 to 144 ms. |

**Copies.** Disks bring one record back with different lifetimes, and only the copy from the highest router id is passed on.

| Option | Outcome |
|---|---|
| The copy that stands keeps its own lifetime | Converges, and deletes code. But the property test showed that order then matters: the longer copy can supersede an earlier record, and then give way to one that is shorter than that. |
| Keep both if they differ | Not built. After a power cut nearly half the table would be held twice. |
| The longer one's publisher sends it again as a renewal | Fails. Routers pass the shorter on with the longer's lifetime, so the publisher never sees a difference. |
| **Whichever router drops the longer sends it again** | Chosen. A power cut of 120 routers and 6,000 phones floods 9% more claims. |

**Recalls.** The first try had the steward repeat its Loan, and the borrower give back any that it did not expect. That cannot cross a restart, which the audit showed to be the commonest case:
a new run reuses tickets, and would take the loan for another phone's. So a recall names the loan itself, and the disk keeps the borrower. A borrower that is out of reach cannot be asked. Refusing the address
to a phone that was already using it lost that phone its lease, so it gets generation 0, as with an absent owner.

**Wrong guesses.**

- The introduction after a merge first ran in every tight pool. At 2,500 routers its answers filled the healed link for 25 s. It is now only for pools of 4,096 or fewer.
- A crowd at a full pool seemed to fill a thin link with questions, so one phone was made to ask for all. The link had been a quarter full, and 3 of 12 dice then failed where none had.
- Asking only the nearest four lenders at first, and more after each refusal, bettered the median on slow links and not the worst case (16 to 18 s against 12 to 17). Lots are drawn among the nearest 96 addresses.

**The two limits** are narrower, and neither is gone. A fragment that has run out cannot tell an absent owner from a slow one, so it must either leave phones unserved or risk a duplicate.
A lease from an isolated disk is now ended by any router that saw it run out, which needs no flag and no comparison of clocks. Where no such router is left, nothing distinguishes it from a running one.

**The model** has recalls and introductions after a merge, each with a budget; without one, every search with a split outgrew its bound. An eleventh safeguard is that a borrower gives up only a loan that it has not used.
These searches find no fault, on the rules as of 780de1c:

| `tidemesh-model` | States |
|---|---|
| `--resident --requests 2 --crashes 1 --ages 2` | 266.1 million |
| `--requests 2 --stale-requests 1 --cuts 1 --waits 1` | 146.5 million |
| `--newcomer --requests 3` | 53.2 million |
| `--resident --requests 2 --stale-requests 1 --releases 1 --waits 1` | 24.7 million |
| `--requests 2 --stale-requests 1 --crashes 1 --lost-disks 1 --recalls 1` | 15.4 million |

`--requests 2 --stale-requests 1 --crashes 1 --waits 1 --recalls 1` and `--apart --requests 3 --stale-requests 1` were stopped unfinished.

**Still open.** One seed in 15,000 [fails](../README.md#known-issues), from one in 1,300. A search asks one lender at a time. On a line of 30 slow links with a crowd, each refusal costs 12 s. Asking several at once would tie up several addresses for each phone, and was not tried.
The code grew again, from 2,322 lines in `src/ownership` and `src/leasing` to 2,562.

## The waits that keep an arc safe

Arcs move when a router is added or the pool grows. A router that is out of reach has not heard, and is the *former owner* of what it still takes for its arc. Its addresses count as an absent owner's.

A router that starts, or finds that it was paused for 1.5 s, hands nothing out until the three routers before it on the ring have heard of it, and told it what they lent in its arc.
Nobody borrows from a router that came back, or was first met, under 2 s ago.
In a pool of 4,096 addresses or fewer, a router also asks those three again when one comes back from across a split.
In a larger one it does so only before it lends an address that a phone names. Such an address also waits until a merge is 1 s old, and for 1 s before a stand-in is asked, since the route to its owner may be on its way.

A router that has restarted lends no unused address for 3 minutes, in case it has lost its disk.

No lease is made firm in the first 2 s after a merge has brought a fragment up to ten routers, whether or not they had met before. Nor is one for as long as this router, or one that confirms, is still behind after
such a merge, up to 3 minutes.

A lease that is tentative here may have been promoted across a split. So it counts as one that may be firm, unless the ring has fewer than ten routers in all, or this
router gave its last ACK and the phone has not been away since, but for being thrown off in the last 3 s and before it was due to renew.

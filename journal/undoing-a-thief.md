# Undoing a thief's admissions, and dating orders through blackouts

0.5.1 left six faults here. Each had an expected-failure test or was found by reading.

| Fault | Cause |
|---|---|
| Revoking two routers lost a third's admission. | A record held only one overruled order. |
| Two honest orders that crossed the thief's were ranked wrongly. | That order had no era. |
| A thief's orders under a made-up id stayed. | Only the revoked id was void. |
| A thief ended every admission by pushing both clocks on. | A jump within a known era was taken for time that had passed. |
| An admission from between two blackouts ended at the merge. | No router remembered its era. |
| A signed unban after a blackout lost to an earlier ban. | Its era was new, and no router may void a signed ban. |

## Whose orders count

**Chosen.** An order that loses to another router's stays as a record of its own, named by phone and giver. A revocation is a filter: each router drops void givers' orders and merges the rest again, by the one rule for any two orders. The `undone` record, `replace` and the special loading of files have gone. From the first `revoke` by this release, a giver that is no member is void too. A flag in the change of key says so, since older files may hold honest orders of unenrolled routers and of 0.5.0.

| Rejected, by reasoning | Why |
|---|---|
| Each giver keeps its orders, gives them again after a revocation, and voids any others in its name | A giver that has lost its disk, or has an old one, would void confirmed admissions. One that is dead could put nothing back. |
| A list of overruled orders inside the record | 144 bytes hold about six, so the fault only moves. |
| A signature on each admission | 16 MB for 250,000, and as many checks at every router. |

**Cost.** By arithmetic an overruled order takes about 35 bytes, where it took 17. It now goes when it ends.

Orders under another *member's* id, and a full room for overruled orders, were [left for later](bugs/orders-in-a-members-name.md).

## A pushed clock

A router marks each order whose age it knows when it takes it. Any later jump moves such an order by the whole jump, whatever stamp comes with it. Small jumps add up, beyond an allowance of a thousandth for drift. One router that has the mark is enough, since the moved record wins.

| Rejected, by reasoning | Why |
|---|---|
| Going by eras alone | Thirteen made-up eras push out the true one, and a jump within the true one needs none. |
| One figure for how long the fragment has run, covering every younger order | A returning router's stale orders look young, and would be prolonged. |
| A ceiling in the change of key | By then the admissions are forgotten. |

After a blackout of every router no age is known. A jump may then be a thief's, or that of a side which stayed up.

## Eras are saved and told

An [earlier fix](bugs/later-order-is-undone.md#two-blackouts-with-no-wall-clock) moved every admission of an unknown era, and so revived ended ones at their giver's reboot. Now each router keeps the most by which each era's clock is behind, and takes a lower figure from any neighbour. The list goes ahead of any message that makes a clock jump. So a side that knows the era shows the true age, and only one that never knew it moves the admission. A figure that has been through a blackout dates orders, but does not rank them.

**Wrong guess.** I first told eras only as such bounds. The test of three crossing orders failed, since only the thief had met both honest clocks.

## Signed orders

`tidemeshctl` dates a ban or an unban by its own clock, as it does `enrol` and `revoke`. It also signed the voiding of any ban that the router drafted. Now a voided ban must have the operator's signature, and be that phone's or have a signed pardon.

The tool now also [names each ban](bugs/ban-under-anothers-name.md).

With no operator's key, every router's bans and switches used to count. That was [listed as a limit](limits-of-orders.md), but it was a default. Routers now refuse them, unless `unsigned_orders` is set. Bans on a disk still open and hold.

**Tests.** `test_by_default_a_lamppost_cannot_ban_a_phone_everywhere`, `RevokedOrders.*`, `PushedClocks.*`, `SignedBans.*`, `AnAdmissionWithNoWallClockOutlastsARestartAndAMerge`, `WithNoWallClockOnlyOneFromBetweenTwoBlackoutsIsMovedAtTheMerge`, `test_a_signed_unban_after_a_blackout_beats_an_earlier_ban_beyond_the_split`.

## A slower catch-up

Overruled orders are records of their own, so one history of `RoutersAgreeAfterRandomCutsAndRestarts` has 18,000 records for 5,000 phones. Its routers took 38 s to agree, against the test's 35 s.
A router pulled a megabyte that it had meanwhile got elsewhere, and its other neighbours' news waited for that. A pull that brings nothing new for 2 s now loses its turn, which made it 32 s. The other 29 histories take 18 s at most.
The needless pull itself [went later](bugs/pull-brings-what-it-has.md). Only clang's builds drew that history, since the test's draws depend on the order in which arguments are evaluated.

## The clock of records in 0.6

Records end by the district's own clock. It runs with each router's uptime, and jumps to any later reading in a message or
on a disk, so a router that was off learns at once what has ended.

If all routers of a fragment were off, its clock is behind by that time until it meets one that stayed up. A power cut
adds up to 15 minutes. When the clock then jumps by 5 s or more, each admission keeps the time that it has left, less whatever
more of its age the other side knows. For example, a side gives an admission between two blackouts. The other side has never
heard of that era, so the admission moves with the whole jump.

**No jump shortens an admission whose age a router knows,** so a thief cannot end admissions by pushing the clock on. An age is known unless
all routers have been off since. Jumps are rationed as the table's are, from a reading of 68 years.

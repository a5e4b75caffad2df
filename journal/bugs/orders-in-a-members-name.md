# What a thief ordered under a member's id outlasted `revoke`

**Cause.** An admission's giver is a bare id. An order under a member's id even replaced that member's own, with no trace.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A signature on each admission | 16 MB for 250,000. And it could cover neither the end nor the stamp, since any router moves those after a blackout. So a thief could still stretch or revive a real order. |
| A short tag, whose key `revoke` discloses | The same, and a second thief would know every key. |
| A revocation ends all orders, and each router gives its own again | It would delete givers and overruled orders. But a side without the portal would lose every admission until the merge. |
| Each giver keeps a copy of all that it gives | Twice the memory and flash at the portal, and 0.5.1's disks have no such copy. |
| A giver puts its word aside only when a neighbour changes it | Chosen. It costs nothing until then. |

After a revocation each giver gives its words again with a mark, and a *denial* for each phone that it gave none. A marked order voids the others in that name, one phone at a time, so no phone is without its admission meanwhile.

- The mark is made from the new key, not from the signed change, which the thief sees. It is first used when the old key has gone, since the radio is readable.
- All are given again, not only the disputed. Otherwise a giver that lost its disk months later would deny them then.
- A denial has no stamp. A stamped one is an ending, which wins between unknown eras.
- A word that is put aside lives as long as whatever replaced it, or the thief could wait it out by pushing the clock.

**Cost.** Four bytes an order from the first revocation on, and one flood of all admissions at each. A member that has lost its disk cannot tell its earlier orders from a thief's, and the next revocation ends both. A late disk or a backup gives them back. So a backup of another router's, from before the revocation, is believed at the member.

**Wrong guess.** That a late disk's orders could wait for the next poll to be marked. A neighbour's denial came first, and voided them.

**A member that is away.** In 0.6, orders in its name stood until it returned or was revoked. Now an admission with no mark admits nobody while its giver has no route.
No record changes, so the member's own come back with it, and routers that see it differently still agree on their records.

| Rejected, by reasoning | Why |
|---|---|
| A time after which unmarked orders end | A portal needs minutes to give 250,000 again, and a thief's would stand as long. |
| Voiding endings in its name too | That would bring back what an honest member had ended. In doubt, the phone is not admitted. |

So what a thief *ended* in such a name stays ended until the member returns or the visitor clicks again. The cost is that of the third option above, but only for a revocation that is given while the portal is out of reach.
The tests are `WhatAThiefAdmittedUnderTheIdOfAMemberThatStaysAwayEnds`, which was expected to fail, and `test_admissions_in_the_name_of_a_member_that_is_away_are_suspended`.

**Tests.** `UnderAMembersId.*`, `NoPhoneLosesItsAdmissionWhileManyAreGivenAgain` and `test_revoke_undoes_what_the_thief_did_under_a_members_id`.

## A full room for overruled orders

A winner was taken even if the order that it overruled found no room. It is now refused, as when the admissions' own room is full. The test is `AThiefThatFillsTheirRoomEndsNoAdmissionForGood`.

# Choosing addresses

This is 0.2.0. [one-ownership-rule.md](one-ownership-rule.md) says what replaced much of it, and why.

## The problem

Two sides of a split grant thousands of leases with no word of each other. Each address that both pick costs a phone
its connections at the merge. With 7,500 grants a side from 200,000 free addresses, chance alone gives about 280.

## Options

| Option | Result |
|---|---|
| Hash of the MAC address | As likely to collide as a random draw. Not built. |
| Each router counts up from a random point | Fewer pairs of routers meet, but each pair collides many times: 270 by the same arithmetic. Not built. |
| Equal stripes by rank among the known routers | One restart on one side shifts every stripe. Not built. |
| A random draw from the whole pool (commit `24c7c97`) | 379 duplicates |
| Arcs of a hash ring, with a linear search in a lender's arc | 42 duplicates |
| The same, with confirmations in shared rounds | 8 duplicates |
| **Arcs, with single draws from a lender's arc** | 0 duplicates |

The counts are from `generate split --routers 120 --phones 30000 --cut-seconds 60 --seed 11` in the simulator. They
include its warm-up, in which 2,000 phones join each second and one router serves 100 of them.

A ring suits this because a router that only one side knows takes addresses from one arc and disturbs no other.
Routers that have lost their route stay on the ring, so both sides go on agreeing.

## What went wrong

- **Arcs are uneven, and crowds more so.** The first version let a router with a full arc take any address. In a pool
  that was three quarters full, 3% of grants collided with no split at all. Now the arc's owner, its *steward*, is
  one of the routers that must confirm.
- **Any confirming router could object to a pending grant.** Two requests for the last free addresses crossed, each was
  refused by a router that had seen the other, and the phones backed off for 12 s. Only the steward objects now.
- **Borrowers searched an arc from a random point to its first free address.** In an arc that is nearly full, that is the same
  address for everyone: six phones at three routers chased one. A borrower now draws once and moves on.
- **Confirmations starved the flood.** A grant costs about 35 packets. At 100 a second on one router, its neighbour had not
  heard of a lease 10 s later, and witnesses published 4,590 claims again. With requests sharing a round every 70 ms that
  fell to 1. The price is up to 70 ms on an ACK when a router is busy.
- **Far stewards were sent every request of a round, every 60 ms.** With 5,000 routers, crowds used up the arcs for kilometres
  round. A round then had up to 32 stewards, whose answers took longer than that to come back. The flood fell over 10 s behind, and
  544 addresses were granted twice. Now a far steward gets only its own addresses, and the retries slow down. With 4,000 phones
  joining at one end of 160 routers, the busiest link went from 102% to 31%, and duplicates from 90 to none. That last was luck: 4 of 16 seeds
  had one or two, since a far steward was given up before it could answer. Waiting 2 s for one left none in 16.

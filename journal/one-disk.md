# Renewing on one disk

## The problem

When only one disk in reach works, a renewal is either refused or on that disk alone. [Each mend](bugs/one-disk-renews-nothing.md) had traded one harm for the other.
A tester (a model) and the simulator showed three that were left.

- If that disk was the phone's router's own, nothing was renewed, and the lab said that every promise held.
- If it was lost in a blackout, and a clock that had run on dated the older claims as over, the address was granted twice.
- A reconnection was told 30 s of a recalled lease before any disk had its renewal.

## The options

The model now has this history (`--only-disk`): one router renews a lease until the others' claims are long over, and comes back from a blackout with an empty disk.

| Rule | In the model | Otherwise |
|---|---|---|
| Publish and acknowledge only what two disks have | Not searched, since the history has no ACK under it | The lease runs out: `renewals-at-the-only-disk-that-works` had no renewal. |
| One disk is enough for a whole lease, and used addresses wait after a disk is lost | With a wait of 2 minutes, a duplicate in 55,428 states (`without_brief_word`) | To wait for `lease_s` was not built. In a district that has run for days every address is used, so each replaced lamppost would stop all new phones for an hour. |
| One disk is enough for a tentative lease's length, and nothing waits | A duplicate in 922 states (`without_late_rest`) | This was the last mend. |
| The same, and a recalled lease's address rests that long from when it is found to be over | A duplicate in 29,128 states, by a canvass (`without_abstention`) | |
| The same, and a router that has started calls no lease over for that long (built) | No fault, in 0.4 to 1.6 million states for each of three routers and two lengths of lease | |

So the second rule was built, cut down to the addresses that a disk names and to the time that a phone can have been told.
The rest bars a phone that names the address only if every router is in reach, since otherwise its lease may be beyond a split.

The second router's word is needed for the granter's own death. It is given only by a router whose disk has failed or taken 2 s. Given at once, it would turn every slow link into short leases and so into more renewals.

## Wrong guesses

Random scenarios put 2 to 12 routers on a /28, failed all disks but one, lost that one in a blackout, and filled the pool at once.

| Guess | What broke it | Now |
|---|---|---|
| The steward's disk has the lease. | It ran on beyond the split, and forgot. | In a tight pool, a router that starts tells the stewards. |
| A steward that lost its disk hears of the older claim by the flood. | On 5 seeds of 20 the claim was dated as over first. | In any pool, it tells the stewards among its eight nearest routers. |
| A failed disk's clock stands still. | A full one took the start of each write, which has the clock and not the renewal. | Every spent lease in a damaged file rests. |
| Only a router with an empty disk, or after a whole blackout, need abstain. | An old disk, beside a side that had kept running: 7 of 1,500 | Every router that starts does. |

A tester (a model) then found three more on real daemons.

| Guess | What broke it | Now |
|---|---|---|
| A recalled lease can wait until one disk has its renewal. | After a blackout, with syncs of 1.9 s, 40 of 80 phones gave up after 5 s. 0.6.0 had answered all. | It waits 3.5 s, and is then told a tentative lease's length at most. If it proves to be over, no router has that lease, though its address rests. |
| The rest need only be in memory. | A second restart after 12 s: 21 of 40 addresses were granted twice. | The lease file keeps such a record while it rests. |
| One letter, when its sender is ready, is in time. | Stewards served waiting phones at that very moment: 5 runs of 11. | It goes when the disk is read, and four times more. Nothing acknowledges it. |

## What it costs

With `lease_s` under 180, an address that has run out rests for its 3 minutes for half a lease after any router's start, where that was 15 s.
A router that was off for longer than its leases keeps their addresses from other phones for 2 minutes. Either shows only in a full pool.

The account of what is on two disks (`leasing/unwitnessed`) stays. Without it, each reconnection that waits 2.5 s on a full link would be cut to 2 minutes, and would add renewals to the overload.

## What is left

The address can still be granted twice within those 2 minutes if its steward hears of the lease from no lease file (`only-disk-is-lost-and-no-other-has-the-lease`).
That needs a steward that was beyond a split, or had a failed disk, since before the lease ran out there. In a roomy pool a far steward is not told, but few of its draws can hit the address.
Closing it needs every steward to remember every address that it has seen used, and so the outage of the second rule.

A recalled lease that is told while no disk saves anything can prove to be over. If its router has died by then, another phone that names the address gets it, unless every router is in reach (`recalled-lease-is-told-from-no-disk-and-proves-over`).
Not to answer cost half of all reconnections on slow disks, as above.

By reading, an advertisement still goes by the claim's length, whatever disks have it.

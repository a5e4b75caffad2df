# The table's memory, and the time spent waiting for it

## The problem

A router has 16 MB at 60,000 leases and 24 MB at 140,000, and the daemon's shell and kernel tables take 4. Every
router also merges every record, so 1,200 of them touch far more memory than any cache holds. In a profile of the
full-size `ferry` on the simulator, the table's look-ups were five of the six costliest functions, and nearly all of
their time was cache misses.

## The layout

| What | Bytes | At 60,000 leases |
|---|---|---|
| A claim, with its log, its number and two chain links | 48 | 2.9 MB |
| Two hash indexes of 32-bit positions | 6 to 13 a claim | 0.5 MB |
| A location, for each address of the pool | 8 | 2.1 MB |
| A claim's log entry (number, position) | 8, and up to half as much spare | 0.7 MB |
| A location's log entry (number, address, version) | 12, and up to half as much spare | 1.1 MB |
| A neighbour's marks | 12 for each router | 14 kB each |

These are worked out from the sizes of the structures. The whole daemon, measured as peak RSS plus kernel tables:

| Scenario on `procs` | Leases | Largest router |
|---|---|---|
| `ferry`, 1,200 routers | 60,000 | 13.1 MB |
| `day --routers 16 --phones 800 --departed 59200` | 60,000 | 15.7 MB |
| `day --routers 60 --phones 3000 --departed 57000` | 60,000 | 13.8 MB |
| The same, with links added so that one router has 30 neighbours | 60,000 | 14.0 MB |
| `day --routers 60 --phones 3000 --departed 137000`, indexes doubled when full | 140,000 | 22.1 MB |
| The same, indexes doubled at 1.25 claims a bucket, as now | 140,000 | 21.0 MB |

The small runs shared their machine, and some were void for lag, which does not bear on memory.

The wrong guess was that 16 routers would stand for 1,200. They first showed a heap of 12.7 MB, over the ceiling of
11.5. But each of them grants 3,700 leases and witnesses as many, where a router of the district grants 50. The figure
falls as routers are added, although the table stays the same.

## Waiting less

Shares of all the simulator's time in the full-size `ferry`, on 8 cores of an AMD EPYC, before and after a4cbc55:

| | Before | After |
|---|---|---|
| The whole run | 1,386 core-seconds | 913 core-seconds |
| Noting a neighbour's mark | 7.1% | 2.2%, with the rest of reading a batch |
| Finding a logged claim | 5.8% | 0.7% to prefetch it |
| Testing whether a log entry still stands | 3.5% | 0.6%, and 1.6% in compaction |
| Sweeping for expired claims | 2.7% | under 0.4% |
| Prefetching logs and addresses | | 6.4% |
| Translating a neighbour's anchors | 1.3% | 3.9% |

Other parts changed between the two runs too, so not all of the first row is the table's gain.

- A log entry held its claim's address, so reading a log walked a hash chain for each entry. It now holds the position.
  That is a third smaller, and a stale position is known by the log and number stored with the claim.
- A router hears each run from every neighbour, and only the first is news. A batch is now skimmed once, and what its
  runs will touch is prefetched together. Decoding the news twice costs less than one miss.
- Each page of 256 claims keeps the earliest time at which one can be spent, and the sweep skips the rest.

The first miss of a batch has only moved: the neighbour's dictionary of anchors now takes it.

Two options were left unbuilt. An index by address with one slot for each address of the pool would end chain walks,
for 0.8 MB more. A 32-bit expiry would save 0.5 MB, and would need a second form of `Claim`.

# The table's memory, and the time spent waiting for it

## The problem

A router has 16 MB at 60,000 leases and 24 MB at 140,000, and the daemon's shell and kernel tables take 4. Every
router also merges every record, so 1,200 of them touch far more memory than any cache holds. In a profile of the
full-size `ferry` on the simulator, the table's look-ups were five of the six costliest functions, and nearly all of
their time was cache misses.

## The first layout

This is the layout up to acf87a9. "Packing it", below, describes the next, and [a-citys-memory.md](a-citys-memory.md) the present one.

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

## Packing it

At about 120 bytes a lease, 5,000 routers with 250,000 leases would have needed over 140 GB to simulate. And a small
district paid for the whole pool: addresses are scattered, so a few hundred phones touched every page of locations.

| What | Before | Since 0ae6159 |
|---|---|---|
| A claim | 48, and 6 to 13 of indexes | 24, in a sparse array by address |
| Finding a phone's claims | in the above | a link in those 24, and half a byte for each address of the pool |
| A location | 8 for each address of the pool | 8 for each that is in use |
| A claim's and a location's log entries | 20, and up to half as much spare | 8, and up to a third as much spare |

- **Sparse arrays.** Each 64 addresses have a bitmap and their items side by side, so the address is the index and is not
  stored. A look-up is two reads, with no chain. An insertion moves up to 1.5 kB; renewals and roams are written in place.
- **One packed record for each address.** Rivals, leftovers, and records that do not survive packing unchanged (a lifetime over
  12 days, a claim held for 97) are kept whole in plain containers. So packing changes no answer, and costs no limit.
- **Log entries are differences**: 20 bits of address, 4 of distance and 8 of version, with extra words for larger steps. They are
  read backward from the end, which is where nearly every reader starts.
- **A packed record keeps 7 bits of its number.** One time in 128 that a log supersedes its own record, the dead entry seems to
  stand, and the new record is passed on twice. That is a copy like any other. The whole number would cost 4 bytes.

| Measured | acf87a9 | 206765f |
|---|---|---|
| Largest daemon, `day --routers 60 --phones 3000 --departed 57000` | 13.8 MB | 8.6 MB |
| The same with `--departed 137000` | 21.0 MB | 12.9 MB |
| Simulator, full-size `ferry` | 10.8 GB | 5.9 GB |
| Simulator, for each further router and lease | about 120 bytes | 47 bytes |

About 1.2 MB of the daemon's gain is from its own diet in the same days (daemon-size.md).

These were worked out and not built:

| Option | Why not |
|---|---|
| One 32-byte slot for every address of the pool, claim and location together | One miss and not two, but 8.4 MB for a /14 however few the leases |
| The logs as the store, with an index into them | Superseded records wait for compaction at full size: about 35 bytes against 29 |
| No claim logs, and a scan for each pull | A merge pulls thousands of logs, each a scan of the whole table |
| Expiry in milliseconds or ticks | A batch is often passed on in the instant that it is read. Rounding up would then add a quarter second at each hop. |

### The prefetches were not there

After packing, `Table::needed` and `Table::merge` took 16% of a ferry, all at the loads that had just been prefetched. GCC 12 takes a
function whose only effect is `__builtin_prefetch` for one with no effect, and drops calls to it from the same file. Some of the
prefetches of "Waiting less" may never have run. With `prefetch_memory()` (c2c0a8a) both left the top forty, and prefetching itself took 6%.

| Then, `churn` with 600 routers, two builds side by side on one thread each | CPU |
|---|---|
| Prefetch an address's group before its item (kept) | 64.0 s to 62.7 s |
| Decode a batch once more, only to prefetch the neighbour's marks (dropped) | 87.4 s to 89.3 s |

Runs side by side differ by a few percent, so the profiles decided: the first took prefetching from 5.8% to 3.5%, and the second
spent on decoding most of the 8 points that it saved. Skimming a batch is still a fifth of `churn`.

## Decoding every neighbour's copy

Callgrind counted the instructions under `Router::poll` and `on_mesh_packet`, in `ferry --routers 100 --phones 1500 --seconds 14 --seed 5`, warm-up included.

| | Decoding runs | All of reading batches | The whole core |
|---|---|---|---|
| A call and two loads for each Rice code, and a MAC byte by byte | 1,009 M | 2,384 M | 7,359 M |
| One load, inlined (984b2f8) | 762 M | 2,118 M | 7,095 M |

Decoding was 14% of the core here, and 20% with 5,000 phones. A format that lets a reader skip old runs could save about two thirds of what is left, or 7% of the core.
But most runs hold one record of 26 bits, so a length would add a fifth to the bytes, which are [the scarcer thing](multicast-flooding.md#where-the-air-goes-at-full-size). It was not built.

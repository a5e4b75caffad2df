# An arrival with no page of its own

## The problem

A router saves the lease of each phone that comes to it within 0.25 s ([N7](bugs/n7-side-forgets-its-phones.md)). That cost a 4 kB page for 44 bytes.
The aim was 25 MB of flash a day. **It is missed: `day` now writes 48 to 50 MB, down from 90 to 94.**

All figures are from the simulator, for `day` on 100 routers. These are the lease file's pages by cause, before the change, in MB a router a day (seed 5):

| Arrivals | Grants, renewals and their witnesses | Loans | The idle write each minute | The rest |
|---|---|---|---|---|
| 57.3 | 35.9 | 1.6 | 0.5 | 0.2 |

The wrong guess was that arrivals were nearly all of it. That came from `ferry`, which grants little. In `day`, 37.5 MB is syncs that an ACK waits for.
The simulator has no history or roster, so they are not counted.

## Options

| Option | Verdict |
|---|---|
| Write lazily, and at once when routers go out of reach | A split and a power cut together would lose 30 s of arrivals. Not built. |
| Rely on the copy at the last router | The split may fall between the two, and a side may be one router. Not built. |
| **Copy nearby phones' leases into pages that are written anyway** | The lease is on the phone's own router before it comes. |

So a split and a power cut at one moment lose what they did before, or less. An arrival still gets its write within 0.25 s, unless that very record is already synced there.

| Routers whose phones are copied (seed 5, 600 s) | 0 | 8 | 10 | 14 | 18 | 20 | 24 | 32 |
|---|---|---|---|---|---|---|---|---|
| As ordinary entries of 44 bytes, MB a day | 94.0 | 60.3 | | | | 60.3 | | 67.1 |
| Packed, at about 22 bytes | | | 51.8 | 48.5 | 48.8 | | 49.9 | |

Sixteen was chosen. An arrival also used to hurry other waiting notes. Ending that gained nothing by itself.

| Fresh seeds 41, 42 and 43, 300 s | Before | After |
|---|---|---|
| Flash, MB a day | 93.5, 91.3, 90.4 | 50.0, 48.4, 48.5 |
| Gap at p99, ms | 21.6, 20.5, 20.3 | 21.7, 20.4, 19.3 |
| DHCP at p99, ms | 44, 68, 40 | 52, 71, 40 |

## What it costs

- After a power cut, each router publishes its copies too. When 400 routers started together, the median catch-up took 7.7 s against 6.0 (one run).
  The copies then stay in memory until they run out, at about 130 bytes each.
- A new file must be filled again, with up to 90 kB. A short run scales that to a day: 30 s with 1,000 leases at each of 60 real daemons read 146 MB against 81.

## What is left

Of 48 MB, 37.5 is the two syncs for each ACK and the loans. About half of that is renewals. A disk could hold each lease for a term longer than was granted, so that a renewal needs no sync.
But a power cut would then revive leases that have run out, even where a clock kept running. That weakens a promise, so it was not built.

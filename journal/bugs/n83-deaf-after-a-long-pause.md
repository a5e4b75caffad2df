# N83: a daemon that woke from a long pause was deaf to the flood

**Found by** the core tester (a model). After a pause in which its neighbour sent 33,000 batches, a daemon said that it was in step, and learnt no new location.

**Cause.** A session may be paused for 60 s, but that counted from the waking. So it was resumed, and with 16-bit numbers it took every new batch for an old one.

**Fix.** The pause counts from when the session last ran. A batch number that is over 512 behind also ends the session, which covers a clock that stood still with the daemon.

**Cost.** After a stall of over a minute, the rows are fetched again.

**Still so.** If the clock stood still too, and the numbers have come round to within about 600 of where they were, the gap goes unseen. That is under one in a hundred of such pauses.

**Tests.** The last two of `tests/unit/mesh/wrap_test.cpp`.

**Since 0.5** the numbers have 32 bits, so a turn takes years and the rule of 512 is gone. A batch is a byte longer after the first two million.
Starting them just short of zero, so that every run wraps, was tried. The five-byte numbers at each start moved four tests of pacing and routes, so they start at 0.

# A pull of records brought what the router had

**Found by** one history of `RoutersAgreeAfterRandomCutsAndRestarts`, which took 32 of its 35 s under clang.

**Cause.** A pull brought the whole of each slot that differed at its start. Admissions that are given together end together, so a few slots held all 20,000 records.

**Fix.** The answer is offered in parts, 32 at a time, each with a sum. For a part that differs, the router lists the sums of the records that it has at that moment, and gets only the others.

Both compilers' orders of that test's draws give 40 histories, in virtual time:

| | That history | All its bytes | The slowest of the 40 |
|---|---|---|---|
| Before | 32.4 s | 11.7 MB | 32.4 s |
| Whole parts that differ | 24.3 s | 8.2 MB | 24.3 s |
| Only the records that it lacks | 10.3 s | 4.3 MB | 12.1 s |

**Wrong guess.** That most parts would be alike. One record in ten differed, and a part has about 45.

**Cost.** A round trip for each offer, unless it would have one part, and a checksum of each record at both ends.

**Test.** `APullBringsLittleThatTheRouterHasThoughAllEndTogether` allows 25 kB, where 333 kB went before.

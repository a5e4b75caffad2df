# One router's clock stopped every lease

**Found by** a model that sorted the known bugs, on three real daemons. It appended a clocks entry with the stamp `0xf0000000 - 40` to one router's lease file. The neighbours took that clock. Ten seconds later it passed `plausible()`, and every router took every table message for malformed. Their disks kept the clock, so neither `revoke` nor a restart helped.

**Cause.** The clock followed any reading below a fixed bound, and then ran past that bound by itself.

## Options

| Option | Why not |
|---|---|
| A lower fixed ceiling for jumps | The same edge, moved. A district that was pushed to just below it runs past it, and then no restarted or new router can follow. The readings that a newcomer takes must include whatever those readings become. |
| Stamps that wrap | Every comparison of stamps changes, and two jumps of half the range make a cycle. |
| A ceiling in the signed change of key, with all above it stamped anew | It acts only after `revoke`, and not at all for a damaged disk. A generation is part of a claim's name, so stamping anew renames leases on every disk. |
| A ceiling that moves with the wall clock | Many routers have none, or a wrong one. |
| Refusing the messages of a router that is ahead | A starting router would wait for that neighbour's table for ever. |
| A ration for all jumps | A new fragment must be able to jump by the district's whole age. |

## The rule

The lower half of the range is free, which is 17 years. In the upper half a running clock jumps by 30 days a day at most (`JumpLimit`), and passes over any other reading. Only a clock that reads under an hour takes more, up to `0xd0000000`. A router believes its own disk up to `0xe0000000`, so a district that 0.5.1 left stuck should start again; that was not run. Each bound is two years below the next, so running past one harms nothing.

The message is still read, since lifetimes travel as time remaining and need no common clock. So leases go on, even the odd router's.

Stamps in records were a second way in, found by reading:

- A saved claim set the clock at the next start. It now goes through the same ration.
- A location with the last version left none for the phone's next move, and never grew old. One that leads the reader's clock by an hour is dropped. That edge moves with the clock, so a version just below it does no lasting harm.
- A renewal past the end spoiled every message that carried it. The table does not take it.

## What remains

- A router whose clock the others do not follow has no routes to its phones, until its disk is emptied. They log its id.
- By arithmetic, a thief that goes on pushing for four months, unrevoked, brings the clock to where new routers no longer follow. So does one that is there in a district's first hour. Leases still go on for two years. `ANewRouterFollowsClocksThatHaveRunPastTheLastReadingForTheYoung` is expected to fail.
  Whatever highest reading a new router takes, a thief can give it in the first hour, so no other bound helps. It needs stamps that wrap, or a reading that `enrol` signs. A ration of a day a day would make the four months five years, but a router that was pushed ahead of the others would then stay apart for a month.

**Tests.** `FarClock.*` and `test_leases_go_on_beside_it_and_after_its_revocation`. Without the fix, three of the seven unit cases failed, and the system test with the first stamp. The other cases stand just below the new bounds.

# N18: after 49.7 days of uptime, contests went wrong for good

**Found by** the stress tester (a model), on real daemons with their clocks moved on.

**How it showed.** A sleeper's route moved every 300 ms after a merge, and clones went unreported.

**Cause.** A contest's question carries the asker's uptime, and the answer brings it back to measure the round trip. A duration on the wire was
clamped to 32 bits of milliseconds, so the round trip came out as the uptime beyond 49.7 days.

**Fix.** A duration on the wire has up to 42 bits, or 139 years. A location's age, which `find` shows and which wrapped at 18 hours, has 32 bits of seconds.

The core's other narrow numbers were read, and left alone:

| Number | Why it holds |
|---|---|
| Uptimes in the anchors, Babel's routes, surveys and the lease file | 32 bits of seconds: 136 years |
| A packed claim's end (12 days) and age (3 days) | The first is relative to the last sweep. A record that does not fit is stored unpacked. |
| The clocks in Hellos and echoes; seqnos; batch numbers | Only differences are used |
| Stamps | They last for 31 years of a district's running, restarts included. That limit stands. |

**Cost.** Four more bytes of memory for each location. Durations of under 49 days are written as before.

**Tests.** `Wrap/OldRouters.*` runs whole routers that are from 19 hours to 20 years old. Also `Messages.CarryTheUptimeOfAnOldRouter` and
`Table.TheAgeOfALocationDoesNotWrap`.

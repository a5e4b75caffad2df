# A visitor could not accept the terms, or was captive again

**Found by** the phones tester (a model), on real daemons.

| How it showed | Cause | Fix |
|---|---|---|
| A visitor who had crossed a split could not be admitted. | A phone was found only by its lease. | A trace's probe follows the location, and the phone's router names it. |
| An admitted phone was captive for up to 5 s after a far roam. | News takes a second a hop, and was rushed only once. | For two minutes, the router that gave the order rushes it after each move. |
| 200 questions about unknown addresses held up `admit` for 20 s. | Each waited 2 s in one of the socket's 16 places. | A reply that waits takes no such place, and an address outside the pool is refused at once. |
| `admit ::ffff:100.64.0.9` knew no such phone. | It was read as an IPv6 address. | It is unmapped, for every command. |
| The example portal answered on the uplink. | It listened on every address. | It listens on its own two. |

**Test.** `tests/system/test_visitors.py`. The roam's test counts the rushed records that arrive, since a limit on the delay would fail by chance on a busy machine.

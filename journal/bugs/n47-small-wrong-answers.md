# Smaller wrong answers

**Found by** the operator tester (a model).

| What showed | Cause | Fix | Test |
|---|---|---|---|
| `find` gave a router's old name | A past neighbour's name came first, and none was ever asked for again | Only a present neighbour's does. A run that no survey has seen causes one | `test_district_memory.py` |
| A dead router was mapped at its old position | Neighbours were told once | They are told again at a reload that moves it | The same |
| `topology` lacked a failed link | Losses were kept by router, and only in memory | The loss of one of two links is kept, and neighbours are saved | The same |
| With over eight surveys at once, routers "did not answer" | The bound | 48, which share the old bound on rows. A 49th still gets no rows | The same |
| A restarting router counted twice | Runs were counted | Routers are | The same |
| No reload after the host was renamed | The default name was compared | Only a name from the file is | `config_test.cpp` |
| `dns` could be a management address | No check | It is refused | The same |
| The history stayed after `history_days = 0` | Nothing removed it | It is removed at the start | `test_history.py` |
| `tidemeshctl` exited 0 on a full disk; a note could drive the terminal | No flush; only C0 controls were hidden | It exits 1; C1 and direction controls are hidden too | `test_saved_orders.py` |

**Later.** With one router 100 ms away, 30 surveys at once lacked rows. A link carried one message for each round trip, so the questions alone took longer than a survey may. A parcel now takes as many
messages as fit, and 128 surveys may pass a router. `topology` no longer waits for a running `routers`, but takes its place. The tests are `Survey.SixtyAtOnceEachHearEveryRouter` and
`OneOfLinksDoesNotWaitForOneOfRouters`, on 60 and 10 routers. Each survey still carries its own rows, so dozens at once can need more than a link's budget, as among 200 routers at 64 kbit/s: `ExpectedToFail.SurveysAtOnceHearEveryRouterThoughTheirRowsOverfillALink`. 1,200 routers were not measured.
Letting a survey run for 13 s made that test pass, and was undone: `routers` promises an answer within 5 s, and `switch`, which may wait for two surveys, would outlast `tidemeshctl`.

**Sharing rows was tried and undone.** One page answered up to 64 surveys that go to the same neighbour, and carried each row once, with a bit for each survey. The table counts the surveys that lacked a router,
among the same 200 routers at 64 kbit/s, on one seed. With up to 20 at once, none did in any variant.

| A page is shared with | 60 routers in a row ask | 60, every third | 120 in a row |
|---|---|---|---|
| No other survey, as now | 43 | 41 | 116 |
| Those that have all their rows | 39 | 35 | 117 |
| The same, sent only on an idle link | 42 | 9 | 95 |
| All that have rows waiting | 34 | 11 | 96 |
| The same, sent only on an idle link | 40 | 4 | 96 |

None was enough. The likely reason, which was not measured, is that rows compress so well that the bits and the surveys' numbers take most of what is saved. Each survey also still has its own question on every link.
A cure would have to merge the surveys themselves, and send one result to all who asked. That takes a second pass within the 5 s, and `switch` could not use rows from before its request. It was not built.

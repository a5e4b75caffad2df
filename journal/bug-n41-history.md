# `history` named the wrong phone, or nobody, or was erased

**Found by** the operator tester (a model), in seven ways.

| Trigger | Cause | Fix |
|---|---|---|
| The keeper is cut off | It vouched for every moment in which it ran | It marks the times in which a router was out of reach, or it was behind or paused, and 10 s more |
| It boots with an old time | The file that began last won | Each file has its boot and uptime, which show a later step of the clock. Files that overlap must agree, unless one's clock was put right |
| Its clock is a year ahead | One reading of the clock removed files | The clock is believed only once a file shows that it has run for a day |
| A station has no lease | Only leases were recorded | A route with no lease is recorded as a doubt |
| A new file | The opening list took seconds, and was dated at its start | It comes from memory, at one moment |
| A lease runs out | The line waited for the sweep | The recorder looks again when the lease is due to end |
| A flipped bit | No checksum | Each batch has one, as has `routers` |

**Cost.** A dead router cannot be told from one that serves phones beyond a cut. So for a day after any router is lost, answers are "not certain", and give the
recorded name as `likely`. In a large district that is most of the time. Judging each address by where its phone was last seen was considered, and dropped: a
phone can walk across the cut and release its address there. The files have a new format and name, which 0.3.0 passes over; its own are read as before, with no marks.

**Left.** A station with no lease is not named, since locations carry no MAC address. A clock that is wrong for a whole boot, and overlaps no other record, is not noticed.
One that stays far ahead for over a day removes old files. A keeper knows nothing of routers that it has never heard of.

**Tests.** `tests/unit/daemon/history_test.cpp`, `router_file_test.cpp` and `tests/system/test_history.py`.

**Expected to fail.** The two `ExpectedToFail.History*` unit tests, and the two of `history` in `tests/system/test_known_issues.py`.

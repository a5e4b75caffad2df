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

**Cost.** The files have a new format and name, which 0.3.0 passes over; its own are read as before, with no marks.

**Tests.** `tests/unit/daemon/history_test.cpp`, `router_file_test.cpp` and `tests/system/test_history.py`.

**Later.** At first any lost router put every answer in doubt, which was [a bug of its own](history-never-certain.md). Two more were found by reading:

| What showed | Fix | Cost |
|---|---|---|
| A clock that was wrong for a whole boot named the wrong phone, and one far ahead for over a day removed old files | Each file also has the district's clock, which runs on through the keeper's reboot. Boots that disagree are in doubt, and remove none of each other's files early | Nothing shows which of two is wrong, so both are in doubt until a third agrees with one, or the clock is set |
| A station with no lease was not named, since a location has no MAC address | The keeper asks its router, and gives the name as `likely` | One message each way, and a line, for each such location |

**Left.** A boot after the whole district was off has [its own entry](history-after-a-blackout.md). A keeper knows nothing of routers that it has never heard of.

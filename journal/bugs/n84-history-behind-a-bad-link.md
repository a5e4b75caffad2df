# `history` was certain that nobody had a leased address

**Found by** the tester of the disk fixes (a model). With the keeper's link at 12 kbit/s, 162 of 512 answers were "nobody", and called recorded.

**Cause.** The history took it that every lease is heard of within 5 s, unless a route is lost. A link can keep its routes and be far behind.

**Fix.** A lease's stamp gives its age on arrival. One that is 4 s old or more gets a line that puts its address in doubt back to the grant, also in an earlier file.
All else is in doubt for the next 10 s.

**Cost.** A question reads an hour more of the record. A jump of the district's clock can make a lease seem old, and put its address in doubt for up to an hour before it.

**Later.** A question that was asked before any late lease had arrived still got a certain "nobody". The steward knows of a lease before its phone does, so a question about the last hour now
waits until the steward lists the same phones as the keeper. That costs a round trip, or 5 s and "not certain".

The tester of the operator's tools (a model) then read that the age was the last renewal's. It is now the generation's, and an ending of a lease that the record never had gets the line too
(`IsNotCertainOfALeaseThatWasRenewedOrReleasedBeforeItWasHeardOf`).

**Left.** A lease that runs out before any news of it arrives is covered only by the doubt that other late leases raise. One at generation 0 still goes by its renewal.

**Tests.** `IsNotCertainOfTheTimeThatALeaseTookToArrive` in `tests/unit/daemon/history_test.cpp`, and the two tests of a faded link in `tests/system/test_history.py`.

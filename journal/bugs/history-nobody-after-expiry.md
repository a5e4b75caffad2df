# `history` said that nobody had an address which a phone still used

**Found by** the operator tester (a model), on real daemons. A phone went on using its address after its lease had run out, and was routed. For 5 s the answer was a certain "nobody".

**Cause.** A route that outlasted its lease was recorded only after the address's 10 s of rest.

**Fix.** It is recorded at once. That line casts no doubt on the last seconds of the lease.

**Cost.** Those 5 s are also in doubt for a phone that has really stopped. The files have a line less for each such lease.

**Tests.** `test_nor_is_one_that_a_phone_still_uses_after_its_lease`. Two older tests demanded the wrong answer, with the route in place, and now demand the doubt:
`EndsALeaseWhenItRunsOutAndNoticesStationsWithNone` and `test_history_says_who_had_an_address_and_when_it_cannot_know`.

**A regression,** found by the tester of this fix (a model). The same line followed a release, whose news can be late. So a station that took the address in that time was put down to the phone, as certain.
An early end now has a line of its own, and the 5 s before it are in doubt if a route is left: `NamesNoPhoneJustBeforeLateNewsOfItsReleaseAndOfAStation`.

# A DISCOVER during the save of another lease could make two

**Found by** the clients tester (a model), by reading. It was shown in a unit test, and not on real daemons.

**Cause.** A phone's solicitation had won it a lease that was still being saved, and so was not in the table. Its DISCOVER began a new exchange, which borrowed another address.

**Fix.** A request for any address waits for the save of that phone's new lease, and then gets that one.

**Cost.** Such a request waits for one save.

**Test.** `Loans.ADiscoverWhileALeaseIsBeingSavedIsOfferedThatLease`.

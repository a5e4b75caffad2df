# N12: after one slow write, an ACK waited 30 s

**Found by** the leases tester (a model).

**How it showed.** One write took 30 s. Later one lost message to a witness held an ACK back for as long.

**Cause.** Retries wait for the time that a sync is thought to take, and one sample set that with no cap.

**Fix.** `Store::sync_time` is 1 s at most, for the search for a witness and for loans alike.

**Cost.** Where syncs really take over 1 s, a second witness may be asked for nothing.

**Test.** `Store.OneSlowWriteDoesNotSlowTheRetriesAfterIt`.

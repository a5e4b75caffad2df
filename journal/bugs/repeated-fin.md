# A half-closed connection whose FIN was repeated was forgotten

**Found by** the phones tester (a model). After two idle minutes the answer never came, and the phone was not told.

**Cause.** A set did not note which end had sent the FIN, so it took a repeat for the other end's. Linux's connection tracking does the same, and goes to `TIME_WAIT`.

**Fix.** A set notes the end. Its entry has no spare bit, so that is the last bit of its date. A border walks its table of connections three times in the life of a `TIME_WAIT` entry, and gives those that
it knows to be half closed their state and their two hours back.

**Not chosen.** A longer `TIME_WAIT` would keep every closed connection. Hiding the repeat from connection tracking would mean rewriting it before and after the NAT, in both directions.

**Cost.** A thread walks the table every 40 s, with up to two lookups for each closed connection. That was not measured. A daemon that stops within 40 s of the repeat does not mend it.
If the border's record missed the first FIN, a closed connection is kept for two hours too. A tester (a model) saw that in IPv6, after a restart between the two FINs, and for 12 to 18 of 200 that closed at once.

**Tests.** `ARepeatedFinLeavesAConnectionHalfClosed`, and `test_a_half_closed_connection_is_kept_though_its_fin_was_repeated` for both ends, families and kernels.

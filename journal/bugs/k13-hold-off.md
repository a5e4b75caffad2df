# K13: a loser was not thrown off within 10 s

**Found by** the explorer, `--conflicts` 53328172. Audit 20503 was not traced.

**Cause.** A router leaves a phone alone for 9 s after it has asked for a lease. This phone got its address from another router and came back, and was still left alone.

**Fix.** The wait ends when a phone that had no address sends from an IPv4 one. An IPv6 packet does not end it, since a phone keeps its old prefix while it asks.

**Cost.** None.

**Test.** The scenario `found-hold-off-outlives-its-request`.

# A loser that came back to a router was not thrown off in time

**Found by** the explorer, seed 830002057.

**Cause.** A phone that has asked for a lease is given 9 s to ask again before it is deauthenticated. This one had asked, left, and come back using its lost address, and the wait still ran.

**Fix.** A new association ends the wait for a request from before it.

**Cost.** A loser that associates again in the middle of its retries has 0.7 s to ask, as any other has.

**Test.** The scenario `found-loser-returns-after-asking`.

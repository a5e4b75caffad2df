# A loser that came back to a router was not thrown off in time

**Found by** the explorer, seed 830002057.

**Cause.** A phone that has asked for a lease is given 9 s to ask again before it is deauthenticated. This one had asked, left, and come back using its lost address, and the wait still ran.

**Fix.** A new association ends the wait for a request from before it.

**Cost.** A loser that associates again in the middle of its retries has 0.7 s to ask, as any other has.

**Test.** The scenario `found-loser-returns-after-asking`.

**Still so** if the access point reports no association, because it has listed the phone all along. The explorer's seed 810000545, with `--conflicts`, shows it: the loser asks in a small fragment and gets no answer,
is served across a split, and comes back. It is thrown off when the 9 s are over, and not within 1 s. No fix was tried: to its router it looks like a phone that has stayed and is between two tries,
and to throw that one off would start its wait for DISCOVER again. `loser-returns-unnoticed-after-asking` is expected to fail, and does on 20 of 20 seeds.

# N5 and K7: a firm lease in a fragment of two

**Found by** the leases tester (a model). The explorer had found K7.

**How it showed.** An OFFER was lost, the district was cut, and the phone repeated its DISCOVER 12 s later. It got a firm lease from a router that could reach one other.

**Cause.** One confirmation served a whole exchange, however long that lasted. A stale one could also allow a NAK, or make a lease tentative after a merge.

**Fix.** The answer is dated, and checked again before the offer, the write or the NAK. It is good for as long again as it took, or 0.1 s, and only while the count of routes
agrees. A full queue of confirmations used to drop the newest without an answer; now its oldest are told no.

**Guessed wrongly.** At first no answer was good for over 1 s. The explorer then found a renewal, on links of 0.2 s, whose ballot took 7 s, went stale while a loan was fetched, and ran again until the lease had run out.
That is `found-ballot-outlasts-a-loan`.

**K7.** Its firm lease was the check's fault: a slow renewal had outlasted the claim that it renewed, and the check now looks at the first request too. Its tentative lease among eleven came from a link
that seemed down for 0.3 s. That is left: no router can tell it from a cut, and the next renewal promotes.

**Cost.** One more ballot for a phone that is slow to take up its offer, or whose loan comes late.

**Tests.** `Confirming.AnOldAnswerIsNoProofThoughTheRoutesStillStand` and `Confirming.AMergeSinceTheOfferMakesTheLeaseFirm`. The full queue has none.

# Surveys at once showed working routers as silent

**Found by** a tester of the operator's tools (a model). It was a known issue of 0.5.0.

**Cause.** Each survey carried every row by itself. Sixty of them over links of 64 kbit/s need far longer than a survey's 4.5 s, and what had not come by then counted as silence.

**Fix.** Every router already sends the rows of the wave with the lowest number first, so that one ends in time. Its asker now lends the rows to the others, back along the paths of their questions, with one copy for all
behind a link. It does so only if they would together take over 250 ms of a link. A lent page is an answer to a wave that is over, so 0.5.0 ignores it.

**Rejected by argument.** A longer limit: a client waits only 15 s. Cancelling the other waves: a census needs rows from after its own request.

**Cost.** One byte in an answer, and about one more copy of the rows on a crowded link. A lent row may be older than the question by a survey's length. The census of a `switch` borrows nothing, so among very many surveys it can still refuse, and must be run again.

**Tests.** `SurveysAtOnceHearEveryRouterThoughTheirRowsOverfillALink`, `ManyFromAllOverTownHearEveryRouterAndThoseOfLinksEveryLink` and `ACensusTakesNoBorrowedRows`.

# K1: one fragment granted an address twice, when a link turned slow

**Found by** the explorer. The promises tester (a model) showed it on real daemons.

**Cause.** A link that suddenly takes seconds is declared dead. After 2 s a stand-in whose own addresses had run out drew from the absent router's arc, with a generation, so the second phone won.

**Fix.** An absent router's addresses are drawn only after 3 minutes, the time on which safety already rests, and at generation 0, which loses to the owner's own firm grant. To delete that grade would
have been as safe for short absences, and would leave a long-isolated lamppost with only its own arc.

**Cost.** For the first 3 minutes of a split, new phones wait once their fragment's own arcs are full, and the pool is reported full. That is real in a pool that is mostly in use. The demo's was 73% full, and
in the simulator the median wait of its new phones went from 42 ms to 7.6 s, and the longest from 3.2 s to 16.6 s, while its 31 duplicates went to none. That workload is kept as the scenario
`short-split-in-a-busy-pool`, which bounds both waits.

**What it did to the tests.** Thirteen scenarios and the demo made their duplicates through this very fault. The scenarios now start with the two sides apart, so that each takes the whole pool for its own.
The demo has the usual pool, and its duplicates are staged, by phones that name an address from the other side. `duplicate-after-a-long-split` makes them as a real split now does. The explorer's duplicates fell from about 1,050 in 1,000 seeds to 120; with sides that have never met they are back at 840.
The lab and the audit now count a pool as full by the fragment's own arcs.

**Tests.** `slow-link-looks-like-a-split`, which grants twice on 20 of 20 seeds without the fix, and `Absence.AnAbsentRoutersAddressGoesOutOnlyAfterMinutesAndWithNoGeneration`.

# A small fragment refuses a lease that was made firm beyond it

**Found by** a tester (a model). **It is still open** (`firm-lease-in-a-fragment-that-never-knew-ten`).

**Cause.** A fragment that has never heard of ten routers takes a tentative claim at its word, and sends its loser a NAK. The phone may have walked to a larger fragment meanwhile, and been made firm there.

**What was tried.** Never to send that NAK (`bench/alternatives/no-nak-among-fewer-than-ten.patch`). The expected failure then holds, but its phone is renumbered all the same, 5 s later: its rival has the address there.
Meanwhile no loser in a district of under ten is ever refused. `tentative-loses-in-small-fragment`, `apple-loser` and `loser-returns-within-its-eviction-gap` fail.
Without hostapd a loser then learns nothing until its lease runs out. That breaks a promise in plain use to keep one in a rare case, so it was not taken.

**What to try next.** Send the NAK only to a phone that the fragment has had without a break since its claim was made. Routers would have to hand that time over at each roam.

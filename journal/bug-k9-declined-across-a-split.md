# K9: a running lease was refused where another phone had declined its address

**Found by** the audit and the lab, whose checks then excused it. The promises tester (a model) showed it again.

**Cause.** An INIT-REBOOT for a declined address got a NAK, though that phone is the likeliest reason for the decline. In a pool that is not tight, even a renewal got no answer for 3 minutes.

**Fix.** A phone that names an address may keep it, though another has declined it. The phone that declined it gets no answer, and goes on to DISCOVER.

**Cost.** A phone with a stale lease may be given an address that a squatter uses, and must find that out itself. The decliner waits 5 to 10 s, where it had a NAK.

**Tests.** `Steward.APhoneThatNamesAnAddressKeepsItThoughAnotherHasDeclinedIt` and `decliner-names-its-address`. Both replace tests that asserted the refusal.

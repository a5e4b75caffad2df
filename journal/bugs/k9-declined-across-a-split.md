# K9: a running lease was refused where another phone had declined its address

**Found by** the audit and the lab, whose checks then excused it. The promises tester (a model) showed it again.

**Cause.** An INIT-REBOOT for a declined address got a NAK, though that phone is the likeliest reason for the decline. In a pool that is not tight, even a renewal got no answer for 3 minutes.

**Fix.** A phone that names an address may keep it, though another has declined it. Only the phone that declined it gets a NAK.

**Cost.** A phone with a stale lease may be given an address that a squatter uses, and must find that out itself.

**What was wrong at first.** The first fix left the decliner with no answer too, so it waited 5 to 10 s, and its scenario was loosened to match. A second reader (a model) saw that the old scenario was right.

**Tests.** `Steward.APhoneThatNamesAnAddressKeepsItThoughAnotherHasDeclinedIt`, which replaces a test that asserted the refusal. `declined-address-is-refused` shows the decliner's NAK.

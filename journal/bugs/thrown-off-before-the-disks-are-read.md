# A phone was thrown off for a squatter, just before its lease came

**Found by** a model that looked for the cause of two deauthentications, which the audit had once seen 5 s after a blackout. That record was not kept, so this may not be their cause.

**How it showed.** In 2 of 150 random blackouts of four routers, a phone with a sound lease was thrown off.

**Cause.** The phone had walked in the dark to a router whose lease file lacked it, so it was served on credit. So was a station that had set its address by hand.
Two that keep taking one unclaimed address from each other are both made to ask. That was the only eviction which did not wait for the router to be ready, and so for the other disks and the table's copy.

**Fix.** It waits too. Until then the two share the route.

**Guessed wrongly.** Each of these held on 1,500 seeds, with starts in any order and up to 6 s apart:

- a sleeper that other access points still list;
- a sleeper with a lost lease that it had left, whose release a disk might have missed.

**Tests.** `LateDisks.*`, and `Blackout.*` for the guesses.

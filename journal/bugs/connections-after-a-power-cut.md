# Connections after a power cut

## A split put off the reset

**Found by** `tests/audit/run --seed 880002 --only-surfers --pool-bits 18 --lease 300 --acts blackout rift blackout rift`, where 10 of 325 hangs lasted over 40 s, and one 88 s.

**Cause.** After a blackout, a connection was reset once every border had served for 10 s and none had claimed it. A split within those 10 s threw that evidence away, and left 34 s from the first segment that a router saw, which TCP's backoff had already put off by 8 s.

**Fix.** A tour of every border is an explicit answer, and needs no 10 s of silence. Either kind of denial now adds 24 s to the connection's wait, once. The wait follows the phone, so no split or roam undoes it. The reset still comes no sooner than 10 s after the first refusal.
The same run then had none of 269 (one run each; `connection-is-ended-though-a-split-follows-a-blackout`).

To date every wait from the router's start was rejected by reasoning, since a phone may walk in later from a side that has power.

**What is left.** If a rebooted router sees no segment before the phone walks on, the 34 s begin only at the next router. A router that loses power again forgets its waits. So does a phone's next router across a split. With over five borders a split still defeats the early reset.

## A call did not go back

**Found by** the audit (seed 710060), once. Its record is gone, so this cause is by reading.

The audit empties a border's connection tracking, and only then removes its programs. A call that passes in between is tracked again, with no answer. The next daemon could not date that flow, and took it to be 35 s old, so it outbid a younger call's true exit.
A real power cut leaves nothing, but `--clean` does. A flow of unknown age that was never answered now counts as new (`FirstSweep.*`).

The time since the last daemon ran would date answered ones too, but too young if the call had left before that. Connection tracking's own timestamps would be exact, but are an option of the kernel's.

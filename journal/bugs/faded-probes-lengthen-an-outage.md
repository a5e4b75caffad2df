# Probes that faded made a phone look late

**Found by** the project's tests, when a change to the table moved the dice of `merge-among-slow-routers-on-other-seeds`.

**How it showed.** `roam_reached` broke by 33 ms for a new phone, 26 lossy hops from its sender.

**Cause.** The first guess was the known lateness of new phones' routes. But the trace had the route at the sender 1.14 s after the ACK. Five probes had been lost before that, within
the deadline, and the next three faded on the links. The check left faded probes out of its count of losses, but still ended the outage only at the next arrival.

**Fix.** An outage ends when the first of the probes that only faded would have arrived. Five or more in a row are no chance, and count as before.

**Cost.** A probe that fades on its way to a black hole can shorten an outage by its interval.

**Test.** `RoamReached.EndsAnOutageAtTheFirstOfTheProbesThatOnlyFaded`.

## Since: overdue probes do not fade

That rule gave the routers the benefit of the doubt for up to four probes, or 0.8 s, though a faded probe shows nothing either way. It is gone. The lab now removes the doubt instead:
from an arrival's sixth probe on, a link that would lose one by chance tries again. Earlier probes fade as before, so the figures for quick roams are unchanged.
The test is now `RoamReached.EndsAnOutageOnlyAtAProbeThatArrives`.

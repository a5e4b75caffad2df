# A phone was thrown off as its last probe left

**Found by** the explorer, in `--exits` 8800074. A model traced it.

**How it showed.** A phone that is silent for a second after a roam came back to an access point that still listed it, and sent no layer 2 update. Its location's router was out of reach, so it was recalled, 0.1 s after its return.

**Cause.** Probes went at 0, 0.2, 0.6, 1.3 and 2 s, and the verdict fell at 2 s. So the last had no time to be answered, and a phone that came in the last 0.7 s was never really asked.
A real daemon's timers are a little late, so it did not even send that one.

**Fix.** The last probe of a round goes 0.1 s before its end. Rounds of other lengths already had that.

**What remains.** A phone that comes back unreported and silent after the last probe is still recalled. It associates again, and keeps its address. With layer 2 updates, which Linux's radios send, the scenario holds.

| One history | The other |
|---|---|
| The phone was away for every probe, and has just come back. | It has been here all along, asleep, and gets no packets until it is recalled. |

**Tests.** `Silence.APhoneHasTimeToAnswerTheLastProbeBeforeItsRecall`. `phone-returns-unreported-as-it-is-recalled` is expected to fail.

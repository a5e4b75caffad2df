# K19, in part: a sleeper never got its IPv6 prefix

**Found by** the explorer, `--sleepers` 90003629 and 90011165.

**Cause.** A router told a sleeper no prefix that it had not shown, lest it change to a lease that it was not using. That held even for its only lease, so one that had
missed its first advertisement got none.

**Fix.** An only lease is advertised once the phone has had 0.7 s to say otherwise.

**Cost.** A sleeper whose present lease is unknown here, across a split, is told the prefix of its older one.

**Tests.** `DualStack.ASleepersOnlyPrefixIsAdvertised`, and the two scenarios `found-prefix-withheld-*`.

**What failed.** With that fix alone, a merge that brought a second lease with a later stamp moved the guess, and the prefix that had been advertised was withdrawn. The guess now
stays with a prefix that it has advertised, for as long as the phone wins it: `DualStack.ASleeperKeepsThePrefixItWasToldWhenAMergeBringsALaterLease`.

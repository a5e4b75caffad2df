# A phone was thrown off in the middle of a DHCP exchange

**Found by** the audit's `routed` run, once.

**How it showed.** A phone had lost a conflict, and had its next lease beyond a cut. It came back, sent DISCOVER, and roamed 0.1 s later. The new router threw it off after 0.7 s, just before it would have asked again.

**Cause.** That router knew only the lost claim, guessed that the phone used it, and took its silence for sleep.

**Fix.** On that guess alone, a phone is not thrown off within 5 s of associating, by when RFC 2131 has it repeat its request. One that shows the address is thrown off as before.

**Tried and undone.** The same wait for a phone that also has a winning lease here broke the deadlines of two tests of `TwoLeases`. There the last router's word spares a phone that has left its lost lease behind.

**Cost.** A loser that arrives and stays silent is told after 5 to 6 s, not 0.7. It gets no packets meanwhile.

**Test.** `ALoserThatArrivesInSilenceHasTimeToRepeatItsRequest`. The audit is unchanged.

## Open: one with a winning lease

**Found by** the audit, in one of 39 short routed runs. After a blackout a phone asked by INIT-REBOOT at one router, and was at the next 40 ms later. The first router's location had the higher version.
The second probed, had no answer from a phone that had no address yet, and threw it off after 0.7 s. It kept its lease.

To the second router that is a sleeper, which must be reached within 2 s. Only the first knows that the phone is asking, so a fix needs a new word in the handover. None was tried.
`APhoneThatRoamsWhileItAsksIsNotThrownOff` is expected to fail, and so is the audit's `address_kept.asker_stays`.

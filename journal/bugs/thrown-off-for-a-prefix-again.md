# A phone was again thrown off for a prefix that it gave up

**Found by** rerunning the case of [an earlier bug](k14-thrown-off-on-a-guess.md) on 0.5.0.

**How it showed.** An IPv6-only phone lost a prefix across a split, and worked at another. After the merge it roamed in silence, and was deauthenticated.

**Cause.** Since 0360c409 a silent phone is thrown off for any claim that it has lost, and its new router knows nothing of what it showed at the last.

**Why no test noticed.** The earlier fix's unit test had an IPv4 sleeper, and its successor expects that sleeper to be thrown off. No test had a phone that had shown which address it uses.
The lab's `silent_loser` excuses any sleeper with a lost claim, so the scenario passed too.

**Fix.** A router that learns of a hosted phone's lost claim probes it. At a roam it tells the new router which lost claims the phone has left behind: those known when it last used another IPv4 address,
or all if it has only IPv6. Each is named with its last renewal, so one that the phone asks for again is suspected again. 0.5.0 ignores the message.

**What remains.** The message goes four times, since `TwoLeases.OneIsNotThrownOffIfItsLastRoutersFirstWordIsLost` failed with one. But nothing is saved, so if the old router has gone, the phone is thrown off as before. So the lab's allowance stays.

**Tests.** `DualStack.AnIpv6OnlyPhoneIsNotThrownOffForAPrefixThatItGaveUp` and `TwoLeases.OneThatAnsweredAfterTheMergeIsNotThrownOffAfterSilentRoams`.

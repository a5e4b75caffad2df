# A phone was thrown off with its greeting unread

**Found by** a storm on starved daemons. A model traced it with a scenario of two routers.

**How it showed.** A phone roamed and came straight back, while its first daemon stalled for 0.3 s in mid-turn. That daemon deauthenticated it.

**Cause.** The daemon reads the clock after the sockets, so a deadline can pass between the two. `Presence::ask` noticed a stall only if its own timer was 50 ms late.
It also probed for only 0.7 s of a 2 s wait, and not again after a stall. And a deauthentication that waited for room in hostapd's socket was sent even after the phone had connected again.

**Fix.** `silent_at` asks the shell, at the moment of judging, whether anything waits in the phones' socket or hostapd's. It governs clearing an entry, evictions, letting a disconnected phone go,
yielding to a stock router, and advertising a guessed prefix. Sockets that never empty put a verdict off by only a second. Probes last for the whole wait and follow a stall,
and a connection withdraws an unsent deauthentication. Babel's links and hostapd's pings were left alone: they count probes, or allow for stalls.

**What remains.** A phone that returns between that look and hostapd's acting on the command is still thrown off. When the command is sent, that history and one in which the phone stays away look the same.
In the second the entry must be cleared, or the phone's later return would go unreported. `APhoneThatHasOnlyJustReturnedIsNotThrownOff` is expected to fail.

**Cost.** One `poll` call for each socket, at each such verdict.

**Tests.** `Unread.*`, `Silence.APhoneIsProbed*`, and `AccessPointsTest.ADeauthenticationThatStillWaitsForHostapdIsWithdrawnWhenItsPhoneConnects`.

**A second reader (a model)** finds no limit in what remains. A radio test shows that a listed phone's return sends [a layer 2 update](../returns-rivals-and-strangers.md#a-return-to-a-stopped-daemon). On such radios, a router that took that for an arrival need not clear the entry.
Under WPA3 the return would take a second longer, which is within the promise.

**Tried, and not kept.** On open networks, the entries of the last 16 phones that had plainly left were not cleared. On real radios, a phone that hovered with stays of 2 to 3 s was reached at once each time,
but its entry was still cleared at each roam, which was not traced. The entries need a bound, since they count against `max_num_sta`, so this would only make the race rarer.

## The audit once saw it late

In a merge on a busy machine, a phone was thrown off 0.26 s after its return, where the audit allows 0.15 s for a command that crosses it. Its router had already taken its route again.

The likely cause is the audit's stand-in for hostapd. It read one command in each turn of the phones' loop, and turns then took about 0.1 s, so a command behind three others waited.
It now reads all that wait. No limit changed. The record does not have the time at which the command was sent, so that cause is not proved.

A second reader (a model) found another way, by reading, and no run has shown it. A command that waited for room in hostapd's socket was withdrawn only by hostapd's report of a connection, and a listed phone's return brings none.
Now any fresh frame from the phone withdraws the clearing of its entry (`TheClearingOfItsEntryIsWithdrawnWhenItIsHeardAgain`). A loser's eviction stands, since a loser keeps sending.

# A change of channel threw phones off

**Found by** the phones tester (a model), with the real hostapd.

**How it showed.** A phone joined during a countdown of 6 s to another channel. Another that stood still was thrown off 13 times.

**Cause.** hostapd fails `UPDATE_BEACON` during a countdown, and four failures were taken for a refusal to isolate stations.

**Fix.** Failures do not count between hostapd's reports of a countdown's start and its end, for a minute at most. The end clears the count, and the radio is told again.
A radio that once agreed is not trusted for that, since a reload silently undoes the setting.

**Cost.** A radio whose own file lacks `ap_isolate=1`, and whose first stations join in a countdown, relays between them until it ends.

**What remains.** A daemon that attaches in mid-countdown has missed the report, and throws phones off from its fourth failure until the countdown ends. A radio that refuses to isolate gives it the same answers,
and there waiting would leave stations unguarded. No query that shows a countdown is known. `ADaemonThatAttachesInACountdownThrowsNobodyOff` is expected to fail.

**Test.** `AccessPointsTest.APhoneThatJoinsInALongCountdownToAnotherChannelGetsNobodyThrownOff`.

**A second reader (a model)** finds no limit in what remains. A countdown ends, and a refusal does not. A reported countdown already leaves stations unguarded for up to a minute, and a daemon that has just attached could wait as long.

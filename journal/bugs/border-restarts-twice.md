# An active border that restarted twice forgot that it was active

**Found by** the tester of the border's fixes (a model), on real daemons. **Fixed.**

**How it showed.** The active border's daemon restarted, and again 1 s later, as after an upgrade. The other border took over, and every IPv4 connection was reset.

**Cause.** Before it had caught up, the new daemon replaced its earlier run's standing with an inactive one. It knew only in memory that it was to resume.

**Fix.** A border publishes no standing until it has caught up and has an uplink, or sees another that is active. It costs nothing.

The first attempt held back only a border that knew it was to resume. After a restart that is not graceful, the earlier run looks like a living rival for 0.4 s, so that one still published.
The second waited for an uplink alone. A border that had been relieved meanwhile then resumed while the standby was away for 3 s, as the tester of the operator's fixes (a model) found.

**Test.** `Borders.NorDoesASecondRestartBeforeItHasCaughtUp` and `Borders.OneThatWasRelievedWhileItHadNoUplinkDoesNotResume`.

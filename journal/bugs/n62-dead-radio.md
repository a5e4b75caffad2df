# One dead radio of two rang no alert

**Found by** the operator tester (a model). One hostapd ended, and its port left the bridge or the daemon was restarted. The socket then vanished from `status` and the metrics.

**Cause.** That a socket had been there was kept in memory only, and only while its port was in the bridge.

**Fix.** The paths at which sockets were found are kept in `state_dir/radios`, and are expected from then on. A reload forgets those whose ports have gone.

**Cost.** One write for each new radio. A radio that is removed or renamed on purpose shows as missing until a reload.

**A second fault.** A hostapd that is killed leaves its socket. If its port left the bridge too, it passed for a radio that was moved to another network, since the file was taken
for a running program. Now such a radio is left out only while a connection to its socket succeeds.

**Tests.** `ARadioThatHasDiedIsMissedAfterItsPortGoesAndAfterARestart` and `ARadioThatLeavesTheBridgeIsAnotherNetworksOnlyWhileItsHostapdRuns` in `tests/unit/daemon/access_points_test.cpp`.

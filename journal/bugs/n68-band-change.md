# N68: a sleeper that had changed band and back lost its packets for up to 30 s

**Found by** the clients tester (a model), on real daemons with hostapd.

**How it showed.** The phone went back to a radio that still listed it, which reported nothing. When the other radio timed it out, its route was withdrawn.

**Cause.** The router kept one socket for each station, and ignored the others' lists. A Wi-Fi 7 link that vanished took its stations with it in the same way.

**Fix.** A station has left when no attached socket lists it. When one link of a Wi-Fi 7 access point reports a leaving, its other links are read again at once. A station's association is dated by the radio that saw it last.

**Cost.** A phone that changes band and then leaves the district keeps its route until the first radio times it out, as does any phone that leaves unreported.

**Tests.** `AccessPointsTest.APhoneThatGoesBackToARadioThatStillListsItHasNotLeft` and `AccessPointsTest.AStationOfSeveralLinksOutlastsOneOfThemAndLeavesByOneReport`.

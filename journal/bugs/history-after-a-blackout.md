# `history` believed a wrong clock after the whole district was off

**Found by** reading, after [the other faults of the history](n41-history.md) were fixed. A unit test showed a certain answer with the wrong phone.

**Cause.** Two hours in the dark look the same as no time in the dark and a clock that is two hours ahead. The district's clock begins a new era, so it says nothing, and the keeper believed its own.

**Fix.** A boot is undated until the kernel says that its clock is synchronised, the clock is set, or it shares an era with a boot that is dated. Its answers are in doubt until then, and it removes
earlier files as if the router had never been off. Each file's first line says so, since the doubt must outlast the earlier files.

**Cost.** A keeper with a right clock and no NTP says `NOT CERTAIN` after a blackout, until its clock is set by a second or more. Its old files stay longer by the length of the blackout.
The unit no longer has `ProtectClock`, which forbids even reading that status; the daemon still lacks `CAP_SYS_TIME`. That has not run under systemd, and the tests only simulate the kernel's answer.

**What was rejected.** Asking other routers for the time. Those with no hardware clock all go on from when the power failed, and would agree on a wrong one.

**Later.** A tester (a model) found on real daemons that setting the clock dated two earlier boots whose clocks were an hour behind. They agreed with each other, so neither was in doubt. A boot is now measured
from the nearest whose clock was set or synchronised, and agreement among the rest counts only where there is none. The first line says `synchronised` for that. `TwoWrongBoots.*` show it.

**Left.** The clock with which a history begins is believed, as is one that has been set.

**Tests.** `NoticesAWrongClockAfterTheWholeDistrictLostPower`, `ATimeServiceVouchesForTheWholeBootAndForTheNextThatFitsIt` and `OutlastsAClockThatIsFarAheadForOverADay`.

## Two wrong boots vouched for each other

**Found by** a later tester (a model), on real daemons whose clock was never set or synchronised.

**Cause.** Any two boots that agreed were believed. But a wrong clock stays wrong through a reboot.

**Fix.** Where boots of one era differ and none is vouched for, a clock is believed only if the era's first and last boots both have it. Old files are removed by the difference between their boot's error and the present one's.

**Cost.** A keeper whose first clock was wrong, and was mended while no daemon ran, is no longer cleared by one more reboot. Times near a change stay in doubt until its clock is set or synchronised, or the first boot's files have gone.
Once those have gone, nothing shows a wrong clock either.

**Tests.** `TwoWrongBootsDoNotOutweighTwoRightOnes`, the test after it, and `AClockThatStaysAheadRemovesEachFileByItsTrueAge`.

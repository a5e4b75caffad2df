# A restart forgot phones that it was serving

**Found by** the paths tester (a model).

**How it showed.** With no hostapd, a listening phone whose signal faded during a restart got nothing until it next sent. So did 23 to 156 of 2,500 phones that answered every probe.

**Cause.** The new daemon kept the last one's phones only if they answered within 2 s. It asked them all at once, and the answers overflowed its socket.

**Fix.** `judge()` weighs the restart file as it does an access point's list, so a phone is hosted again unless the table places it elsewhere. Phones that must still be probed, as with plain routes, are asked 0.4 ms apart.
`unread_access_frames` and `unread_mesh_packets` count what the sockets drop.

**Cost.** Packets for a phone that left the district during the restart go on the air for up to a lease's length, as for one that leaves unreported. At first `status` counted it too.
Now a kept phone counts once it is listed or heard, and until then it is probed every 30 s. `Probed.APhoneThatARestartKeptIsCountedOnceItAnswers` shows that.

**Tests.** `Silence.APhoneThatNoAccessPointListsKeepsItsRouteThroughARestart` and `Probed.ACrowdIsNotAskedAllAtOnceAfterAStart`.

# A paused daemon stopped hostapd

**Found by** the clients tester (a model), who saw it once with hostapd 2.10.

**How it showed.** After 277 events hostapd answered nothing, and so let no phone associate, until the daemon resumed.

**Cause.** hostapd sends its events on a blocking socket, and what is unread counts against its own send buffer. A comment here expected it to detach a slow listener.

**Fix.** A BPF filter on the daemon's sockets drops messages while 100 are unread, which needs no help from the paused process. A daemon that finds the budget spent reads the lists of stations again.

**Cost.** After such a stall, a phone whose event was dropped is found by the listing, up to a second later.

**Test.** `test_a_paused_daemon_does_not_stop_hostapd_and_learns_what_it_missed`.

**The listing did not always find the phone.** The tester of the client fixes (a model) showed that if a disconnection was heard and the next connection dropped, a sleeper lost its packets for as long as it slept.
The listing came while the route was still waiting for an answer, and so changed nothing; later listings were no news. A restart of hostapd did the same, in 0.3.0 too.
A listing of a station that was not listed now ends its disconnection. The test is `OnePhone.AListingJustAfterADisconnectionKeepsASleepersRoute`.

# A paused daemon stopped hostapd

**Found by** the clients tester (a model), who saw it once with hostapd 2.10.

**How it showed.** After 277 events hostapd answered nothing, and so let no phone associate, until the daemon resumed.

**Cause.** hostapd sends its events on a blocking socket, and what is unread counts against its own send buffer. A comment here expected it to detach a slow listener.

**Fix.** A BPF filter on the daemon's sockets drops messages while 100 are unread, which needs no help from the paused process. A daemon that finds the budget spent reads the lists of stations again.

**Cost.** After such a stall, a phone whose event was dropped is found by the listing, up to a second later.

**Test.** `test_a_paused_daemon_does_not_stop_hostapd_and_learns_what_it_missed`.

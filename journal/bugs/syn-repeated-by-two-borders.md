# A SYN that was repeated by two borders lost its connection

**Found by** the exits tester (a model), on real daemons, and earlier by the explorer. Half or more of the connections that opened just before a roam of 1.1 s were lost, and 8 to 11 of 60 around a border's restart.

**Cause.** The server had two half-open connections. The phone took one, and its next segment left by the other's border, whose NAT knew the ports. The server reset it.

**Fix.** A border's gate refuses a segment that does not acknowledge its own SYN-ACK, and [the router then asks](wrong-exit-resets-a-connection.md).
The SYN makes the gate, and not the SYN-ACK: a late copy of that would shut out a connection that was well under way.

The gate alone was not enough. A border that had seen no SYN-ACK dropped the segments as invalid, in silence and for good. It now refuses invalid segments too, if their flow has never been answered there.

**A restart emptied the gates.** As a daemon takes over, it now lists the kernel's unfinished handshakes, and asks the last daemon's programs for their gates (`test_a_border_knows_after_its_restart_which_syn_ack_it_sent`).
That is one more walk of the table, in the event loop, and was not measured. Connection tracking's own test of the acknowledgement will not do, since the border makes that liberal.

**That reset healthy downloads** (found by the phones tester, a model). The gates were copied before the filters were replaced. If a phone's first 128 kB passed the old programs in between, the copy refused all that followed.
They are now put in after the filters, and only if the kernel's handshake is still unfinished. So no gate guards those few milliseconds, and each costs a lookup.
`test_a_download_that_begins_as_its_borders_next_daemon_takes_over_goes_on` widens the gap with strace, and failed 3 times of 3 before.

**Tests.** `test_a_connection_takes_the_exit_whose_syn_ack_the_phone_took`, and the scenario `download-opens-amid-quick-roams`.
The lab's host had one first number, and believed the latest SYN. It now has one for each uplink, and believes the acknowledgement.

**Cost.** One more lookup for each TCP segment that leaves in IPv4, and 8,192 entries at a border.

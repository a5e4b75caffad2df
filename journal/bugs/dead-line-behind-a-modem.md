# A dead line stayed `working`

**Found by** the tester who played an engineer, and the exits tester (both models). With the line dead behind its modem, or deaf while one stream still came in, every new connection failed beside a good border.
And a daemon that restarted during an outage never ended the connections.

**Cause.** The gateway's echo, or any packet for a phone, counted as proof of the internet. Silence counted as loss only after an answer in the same run.

**Fix.** `FarHosts` keeps up to four hosts that phones have called and that answered a ping. They are pinged while phones send and no SYN-ACK comes, unless both the gateway and phones' peers are heard.
If all stay silent, the uplink is doubtful. It [does not count as lost](good-line-counted-as-lost.md). That the uplink has answered is kept in `control.tracked`.

**That was not enough.** Both cases still broke, since the line died before a host had answered a ping, and a restart forgot the hosts (found by the phones tester, a model). So:

- The hosts and the doubt are kept in `control.tracked`.
- When a SYN goes unanswered, or the hosts miss three checks, the border finds the servers of its TCP connections in the kernel's table, and sends them SYNs. Any answer ends the doubt.
- If they are all silent, the line is lost, provided that they have all its open connections, or are 16 servers of four phones or more. At first any two would do, even of closed connections, so one service's failure reset others' (found by a tester of the fixes, a model). The peers of UDP flows are pinged with them. Before, one call to any other host kept a dead line in use, and its connections hung. The price is that a call moves if its peer drops pings, is quiet for 5 s, and every server and far host has really gone.
- With no host to ask, unanswered SYNs cause a doubt only with a second witness: another phone that calls another host, or a gateway that has fallen silent. A doubted border gets no SYNs by which to recover, so an outage of 3 s cost 30. It now repeats the last four itself, and forgets them when that gateway answers again, or after 30 s.

**Not chosen.** Fixed public hosts: every district would depend on them.

**Cost.** Servers that phones use get some pings and SYNs from the border. A suspicion costs a walk of the kernel's table, at most every 5 s.

**What is left.** A border that has known no host since its boot, and has only one phone, trusts the modem: that phone may be calling dead hosts.
If every far host really goes while the border is otherwise idle, it is doubted wrongly for up to five minutes.

**Tests.** `test_line_behind_a_modem.py` and `FarHostsTest`.

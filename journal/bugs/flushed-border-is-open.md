# A border was open after a flush with no daemon

**Found by** the tester of suspicions (a model); it was a known issue. With the daemon stopped or crashed, `nft flush ruleset` let the internet reach phones and the LAN, and phones left with no NAT.
If the operator's rules tracked connections, what got in then was still in after the next start.

**Cause.** The protected copy of the table ends with the daemon's socket. And the table accepted whatever was `established`, in either direction.

**Fix.** The programs call each frame that the firewall must judge a multicast, as it comes in by the hub or the uplink. No kernel forwards such a frame, and the table's first rule turns it back.
So with no table nothing is forwarded, and nothing is tracked. Packets for the border's own addresses are spared, so that it can still be repaired.
A packet from any other interface enters the district only with a priority that the table gives it. A connection that was opened from outside is judged at each packet.

| Not chosen | Why |
|---|---|
| A mark and a routing rule | The operator's rules may overwrite marks, and network managers flush rules. |
| `flags owner, persist` | It needs Linux 6.9, and an orphaned table can be flushed. |
| The priority alone | It guards phones, but not the LAN or the NAT. A flow table also passes it by. |

**Going back.** 0.5.0's table turns no frame back, and is loaded while these programs still forward. They know its checks by their priority, and stop latching.
With `uplink_check = "route"` there are no checks, and phones lost 1.5 to 3 s. So they now know its Babel packets likewise, and this release's have priority 23, which queues treat as 7 (`test_a_border_that_sends_no_checks_forwards_while_the_old_release_catches_up`).

**Inner addresses.** The kernel's UDP and ping take a multicast frame. So `uplink_in` also replaces the first 32 bits of such a destination, in a way that keeps every checksum, and the table puts them back.

**A filter of priority 1** on the uplink gave a fault, which 0.5.0 did not. `uplink_in` now goes behind it. Since it may then be passed over, `hub_out` asks for the table's priority there too.

**An uplink that is made anew,** as PPP's is, has no filter. A routing rule goes by its name, and bars its IPv6 unless that has some mark. The table marks only unmarked packets, after the operator's last chain and until the next, so it disturbs no rule of theirs.
The rule is there only if the daemon turned forwarding on, since it fails a strict test of the LAN's reverse path (found by a tester of the fixes, a model). An operator's own forwarding is as open after a flush as without tidemesh.
That costs three more chains, not measured. While a border goes back to 0.5.0, its LAN gets no IPv6 until that daemon takes over.

**A flow table** let opened hosts call phones in that state. With no daemon, they now pass only in the middle of a TCP connection, or in a flow that the border has recorded. Other offloaded datagrams are lost during a restart.

**IPv4 behind a filter of priority 1** left the LAN open to the uplink's subnet. It first got no such rule, since the LAN's reverse-path filter would meet it. But only an interface that forwards makes that test.
So IPv4 has the rule while a filter comes first and no interface without a role forwards. `test_a_filter_before_the_latch_opens_no_lan_in_ipv4` failed without it. IPv4 from the uplink is now marked and unmarked too, which was not measured.

**The mark was first always 0x74.** A tester of the fixes (a model) found that an operator's rule for `fwmark 0x10/0x10` then took every answer, so the border carried nothing.
It is now a bit that no rule tells from no mark (`test_no_answer_meets_a_rule_for_the_operators_marks`). Only a rule for exactly no mark leaves no such bit.

**What is left.** A lamppost's guard that root removes stays off until a daemon runs. On Linux 6.6, a `tcx` program could latch frames as another host's, but 0.5.0's `--clean` would leave it there.

**Cost.** One more program and two more rules for each packet from the uplink; not measured. The uplink gets a `clsact` queue, so a later `tc qdisc add dev wan0 ingress` fails, and such filters must go in that queue.

**Tests.** `test_guards_without_daemon.py`.

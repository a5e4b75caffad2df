# N34: a border with no way out says `working`

**Found by** the clients, routing, outside and operator testers (models), each by itself, on real daemons.

**How it showed.** The active border lost its IPv4 default route and kept its IPv6 one, or gained a better default route on another interface, or its provider fell silent behind a
route with no single gateway. No phone had internet, every gauge was healthy, and the standby never took over.

**Cause.** One verdict stood for both families, and a route of either would do. The lookup named the uplink, so it was not the one that phones' packets get. Only `RTA_GATEWAY` was
read, and a route without it counted as proof.

**Fix.** Each family has its own lookup, pings, count of replies, verdict and announcement, and borders rank by IPv4 and then IPv6. The lookup is that of a forwarded packet with a phone's
source, so the operator's own rules count. The phones' table throws the one address that is looked up, so a standby gets the same answer as it would when active. Gateways are read from
several next hops, from `RTA_VIA`, and from nexthop objects and their groups. With nothing to ping, the log says so, and the link is doubted if packets keep going out and none comes in.

**Cost.** Twice the lookups and pings in a district with `ipv6`. There, a border with no IPv6 route now makes `way_out` `none`, and loses to a standby that has one.

**Tests.** `tests/system/test_way_out.py`, `BorderFamilies` and `Conversation`.

**Still open.** One answering gateway vouches for all of a route's next hops. With nothing to ping, any packet that comes in counts as an answer, and an idle link is trusted.

**Broken again.** The tester of the border fixes (a model) found that this fix took the internet from a border that worked on 0.3.0: one that sends phones to its uplink by `ip rule add iif ...`. The lookup named the uplink as
the interface that the packet came in by. It is now made for each mesh and access interface that is up, which costs a lookup for each. If they disagree, the family is doubtful.
The test is `test_a_rule_that_goes_by_the_incoming_interface_is_followed`.

A rule that goes by a firewall mark was not seen either, and such an uplink was called `down`, though with no other default route 0.3.0 carries phones' packets by it. Now, if unmarked packets have no route, the border asks again with each mark that a rule names.
It cannot know that phones' packets get the mark, so the uplink is then `doubtful`: used, but as a last resort. The guard took a packet with no route for the router's own, so a border has a last rule and table that refuse it, which the guard can tell.
`test_a_rule_that_goes_by_a_firewall_mark_is_followed` shows it. Its other case, where unmarked packets leave by an office's network, is expected to fail; 0.3.0's guard drops those too.
An interface for which there is no route at all is passed over, if another has one.

**Broken by that fix.** The tester of the border fixes (a model) found that a border that loses its default route is only `doubtful` if a mark's table still names the uplink, though phones' packets may never get that mark.
A standby that was itself doubtful then did not take over. Such a border now counts the "no route" errors that its kernel sends to phones. After one, with no reply from the internet for four checks, it ranks below
a doubtful border, until replies or a route for unmarked packets come. It still announces its route, so a lone border loses nothing. That costs two more bytes in a border's standing.
`test_a_route_for_marked_packets_does_not_outrank_a_doubtful_standby` shows it, and the test after it guards the other direction.
Waiting for a second error failed: Linux sends a busy IPv4 phone only the first few.

**Undone.** For a while the guard left IPv4 that seemed to leave by an office's network to `border.nft`, and the border asked about marks then too. The tester of these fixes (a model) found two new faults.
A border whose default route is a wg-quick VPN announced a last resort, since the tunnel's own marked packets take the uplink, and dropped all that it drew.
And with a mark beside an office's route every delivered packet counted as a refusal, so 20 s of quiet caused a takeover. Both are worse than a border that says `down` until it has a rule by source, so that change is undone.
`test_a_border_whose_default_route_is_a_vpn_draws_no_packets` shows the first.

**Weighed and not built.** The daemon could itself add the rule by source, toward any table that a mark leads to and that names the uplink. But Tailscale's rule for its own marked packets looks just the same,
so on a border with an exit node, phones would leave past the VPN.

# A provider that answers in others' names stayed `working`

**Found by** a tester of real providers' habits (a model). A line out of credit still answered DNS and sent port 80 to its own page, and 85 to 90 of 90 secure pages failed beside a sound border.
Behind a modem that refuses with resets, all 90 failed. The opposite happened too: two servers that drop a SYN with no options made a sound line count as lost, and its idle connections were reset.

**Cause.** One SYN-ACK or reset ended all doubt, however many SYNs had failed. And the silence of servers ended connections, though they had never answered a check.

**Fix.**

- The SYNs that phones send are weighed against the SYN-ACKs, fading by a 16th in each round. Unless most are accepted, the far hosts are asked.
- A reset is no proof, and nor is a knock that is accepted on port 53 or 80. Neither is silence, so such a line is doubted and ends no connection.
- A knock has Linux's options.
- A line is lost only if one of the silent hosts used to answer a check.
- A server that accepts a knock becomes a far host. One phone's scan now outweighs the others' successes, and servers are looked up only every 5 s, so a border whose provider drops pings would otherwise be doubted between two looks.

Both cases then loaded 90 of 90 pages.

**Not chosen.** A share for each phone: a ring of eight calls cannot match answers to them on a busy border, and a far host's answer excuses a scan anyway.
Doubting whenever the hosts of `uplink_check` are silent: they are now asked as soon as most connections fail, and while most work the line is good.

**Pings that still got through** ended all doubt, as from a provider's own public resolver. An echo now ends only a doubt that silence caused. While SYNs fail, the servers are asked too, and if several accept none the line is doubted, though never lost.
The first test of this cut the line before any page had loaded. With no server to ask, that is one phone calling dead hosts, so the test now loads pages for a second.

**What is left.** A provider that closes the line stays `working` if most new connections are to port 80.
A line that dies before any host has answered a check is doubted, but its connections wait for their own timeouts.

**Tests.** `test_a_provider_that_answers_in_others_names_is_doubted`, `test_servers_that_drop_pings_and_bare_syns_prove_a_good_line`, `FarHostsTest`.

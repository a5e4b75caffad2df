# K30: a forged packet diverted a neighbour's traffic

**Found by** reading the design, and shown on real daemons. A packet with no key, sent in a neighbour's name as it was first heard or after 5 s of its silence, gave that neighbour the forger's MAC address.

**Cause.** The daemon took the address that the kernel had last noted for the sender, before it had checked the packet.

**Fix.** The core says when a packet is authentic, and only then is an address taken. It must be that very packet's: `mesh_in` writes a salted hash of it into the packet's flow label, and the daemon compares.
Only a fresh packet holds an address against another.

**Cost.** One more store for each Babel packet. A flood of forged packets can delay the learning of an address.

**Replays.** A challenge must reach a neighbour that has come back with another MAC address. So the first fix took the address of an authentic packet that was not yet known to be fresh, and a replay could take
what was still sent to a silent neighbour. Now only a fresh packet's address goes to the kernel and the programs. Babel's own packets go to the other as well, by a packet socket, until a fresh packet settles it.
That costs one more socket, and those frames miss the firewall's `output` chain.

**Tests.** `test_a_neighbours_mac_address_comes_only_from_an_authentic_packet`, `test_a_replay_does_not_change_the_mac_address_of_a_neighbour_that_is_away` and `test_a_neighbour_that_returns_with_another_mac_address_is_reached` in `tests/system/test_beside_other_settings.py`.

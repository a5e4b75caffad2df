# K30: a forged packet diverted a neighbour's traffic

**Found by** reading the design, and shown on real daemons. A packet with no key, sent in a neighbour's name as it was first heard or after 5 s of its silence, gave that neighbour the forger's MAC address.

**Cause.** The daemon took the address that the kernel had last noted for the sender, before it had checked the packet.

**Fix.** The core says when a packet is authentic, and only then is an address taken. It must be that very packet's: `mesh_in` writes a salted hash of it into the packet's flow label, and the daemon compares.
Only a fresh packet holds an address against another.

**Cost.** One more store for each Babel packet. A flood of forged packets can delay the learning of an address.

**Still open.** A challenge must reach a neighbour that has come back with another MAC address. So an authentic packet that is not yet known to be fresh gives its address, if none is held.
A replay can therefore take what is still sent to a neighbour that is silent, until its next fresh packet. `test_a_replay_does_not_change_the_mac_address_of_a_neighbour_that_is_away` expects that.

**Tests.** `test_a_neighbours_mac_address_comes_only_from_an_authentic_packet` and `test_a_neighbour_that_returns_with_another_mac_address_is_reached` in `tests/system/test_beside_other_settings.py`.

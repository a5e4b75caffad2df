# The kernel asked for a neighbour's MAC address, which anyone could answer

**Found by** CI: `test_a_packet_leaves_by_the_radio_it_came_in_on_with_no_chatter` failed once. With 12 or more copies started at once, it failed in most runs.

**Cause.** A thread gives the kernel its neighbour entries, and the event loop waits only 10 ms for it. While the routing lock was busy, the first challenge left before the entry was there, so the kernel sent a solicitation.

**Fix.** The kernel is given no packet for a neighbour until it has its entry. Meanwhile Babel's packets go by the [packet socket](k30-forged-mac-address.md) that challenges use.

**Cost.** None.

**Guessed wrongly.** Packets that had arrived before `mesh_in` was attached, and so showed no address, were blamed first. Holding back only for those changed nothing.

**Test.** That one, which then passed 64 of 64 times, 16 at once.

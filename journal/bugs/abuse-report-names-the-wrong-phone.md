# An abuse report named the wrong phone

**Found by** three testers (models), on real daemons. Each got an innocent phone's MAC address, and exit status 0.

| Trigger | Cause |
|---|---|
| A NAT of the operator's, as the manual advises | A port counted as in a block by its number, whichever NAT chose it. |
| A refused connection of the border's, of a LAN's host, or of a block's next holder (by reading) | Linux forgets it between two looks, so the block's one visible user was named. |
| A crash 5 s after an address's next holder connected | Any lease within a minute was taken, though the record had a gap at that time. |
| An address that floats to a border that is unheard (by reading) | Flows stay tracked after their address has gone. |

The [first design](../port-blocks.md) recorded only tracked connections, so as not to trust the map of blocks. That was the wrong guess: one visible user is no proof that there was no other.

**Fix.** A phone is named only on positive proof.

- A block is recorded from the kernel's map. Any other tracked port is recorded by itself.
- The kernel notes each connection that begins at a block's port and is not its owner's, in a set that has room for all those ports.
- The border records when it has the blocks' address. At first any address of its own counted. A tester (a model) then had a bystander named for a second address, to which the blocks moved later,
  and after a `flush ruleset` had lost the kernel's notes. The blocks must now be on that address, in one table, at the looks before and after the time.
- The phone's lease must cover the time itself, with no gap.

**Rejected.** Moving every other source out of the blocks' range would change the ports of the operator's own traffic.

The same change mends what made phones impossible to name, or cost them ports:

| Fault | Fix |
|---|---|
| A lamppost's resolver spoiled 295 of 496 blocks. | Routers get shared ports, and a stray spoils one port. |
| A blink of the uplink dealt every block anew. | The sets stay while the uplink has no address. |
| Once phones had called 65,536 hosts, nobody got shared ports. | The rate is kept by block, protocol and seven bits of the host's address, which is at most 126,976 counts. A flow that cannot be counted takes a shared port. |
| A page's 30 connections moved a call out of its block. | TCP and UDP count apart. |
| Phones that had blocks, and used only shared ports, raised a fault. | The fault goes by the map. |

**Cost.** A file of 0.6 proves nothing, so for its days `history` lists the addresses and their leases, and names nobody. Two busy hosts whose addresses end alike share a phone's rate.
Each new flow costs one more lookup, and each look three small dumps. Neither was measured.

**Tests.** Fourteen cases in `test_port_blocks.py`, from `test_behind_a_nat_of_the_operators_nobody_is_named` on, and `PortSearch.*` for 0.6's files.

# A border whose uplink is a bridge forwarded nothing

**Found by** the tester of the borders' fixes (a model), before release. With `br_netfilter` on, as Docker has it, no answer from the internet reached a phone, and the uplink stayed `doubtful` with no fault. 0.5.0 works there.

**Cause.** The fix in [bugs/flushed-border-is-open.md](flushed-border-is-open.md) has `uplink_in` latch each packet, and the firewall's prerouting chain take the latch off.
With `br_netfilter`, a bridge runs that chain before its own interface gets the packet, and the kernel does not run it again. So the latch was set too late, and stayed.

**Fix.** The chain gives such a packet the priority `kPassedFirewall`, and `uplink_in` sets no latch on it. After a flush nothing gives that priority, so the border stays closed.

**Cost.** One more rule for each packet at a border, not measured. On such an uplink a peer that spoke first still took a socket's public port, until [that fix was widened](peer-speaks-first.md).

**Test.** `test_an_uplink_that_is_a_bridge_works_and_stays_closed`.

# Translations ended too soon, or never

**Found by** the exits tester, the tester of specifications and the tester of suspicions (all models). An address that was taken off for 2 s and put back reset every connection. One that changed while the daemon was stopped left them hanging.

**Cause.** Linux deletes what `masquerade` made as soon as the address goes, unless it has a peer. The rig's all had. And the daemon compared only with the addresses that its own run had seen.

**Fix.** The table has `snat` to the address that `masquerade` would choose, if the border still has it, and else masquerades. To test that with no daemon, a rule puts the address in the packet and asks `fib`.
The first fix had `snat` only in the protected copy, which lost the connections that began while no daemon ran.
The addresses are kept in `control.tracked`, and their connections are deleted only once the firewall gives out no more of them.
At first any address that remained, such as one for the modem's page, made the loss final (found by the phones tester, a model). Then an uplink that worked for a second without it did, so one of two addresses could not be away for longer. A second reader (a model) showed that a wait suits both histories.
Now 35 s must pass, or a new address come: a public one, or a private one with which the uplink works. One that came under a second before the old one went counts too, since a DHCP client may add before it removes.
At first a restart, or any other change of address, began the 35 s again (found by the phones tester, a model). Each address now has its own deadline, in `control.tracked`.

**Cost.** Until an old address's translations are deleted, a rule drops their packets. That is a lookup for each IPv4 packet that leaves; not measured.
The connections of an address that is removed for good, with no successor, now hang for 35 s in place of 1 s. So do those of one whose successor came over a second earlier.

Connections that began under 0.5.0 needed [a fix of their own](blink-ends-masqueraded-connections.md).

**Tests.** `test_tracking.py`.

# A PPP link's old translations

**Problem.** If a PPP link gets a new address without going down, its connections go on leaving with the old one, and hang. The kernel forgets the translations of a link that goes down,
and of a plain address that is removed, but not of an address with a peer.

| Option | Outcome |
|---|---|
| A firewall rule that resets whatever is translated to an address that the uplink lacks | Not built. It would reset an operator's own NAT to a routed range. |
| Delete the tracked connections of each address as it goes | Not built. An operator's NAT to a fixed address would no longer outlast a redial. |
| Delete them once the uplink has some address, and not that one | Chosen. The border then resets them as it does after a reboot. |

A daemon that is stopped during the change does not see it.

**A wrong guess.** The first test failed with the fix too. Its provider still answered the old address, so the phone's one segment was acknowledged just before the deletion, and no later one drew a reset.

**Tests.** `renegotiate_address` and `test_an_uplink_that_loses_one_address_keeps_the_connections_of_another`, in `test_forgotten_connections.py`, time out without the fix. They use a cable with a peer address, and not `pppd`.

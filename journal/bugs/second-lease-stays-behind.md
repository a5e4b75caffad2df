# A second lease's route stays behind when its phone returns

**Found by** a tester (a model), on real daemons.

**How it showed.** A phone used one lease for IPv4, and another's prefix for an open flow. It went back to a router that still listed it, with no layer 2 update, and asked for the gateway by ARP. The flow's packets went on to the router that it had left.

**Cause.** `Presence::seek` never takes back a lost route to an address other than the one shown, even for a phone that has just arrived.

**Still open.** An arrival should take back all its phone's leases. That has not been tried.

**Test.** `test_both_leases_follow_a_phone_back_to_a_router` is expected to fail.

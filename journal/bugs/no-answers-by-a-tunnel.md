# An opened network behind a tunnel gets no answers through

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** An office behind a tun heard a phone and answered, and the phone got nothing. There was no fault and no counter. Behind a tap it worked.

**Cause,** by reading. `links_to` leaves out interfaces with no MAC address, so they get no `lan_in`. The kernel then drops the answers unless the operator has turned forwarding on there.

**Test.** `test_an_opened_office_answers_by_a_tunnel` expects the failure.

# A flow that begins while a border's LAN is down never works

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** The interface to an opened office was down for 2 s, and a UDP flow began then. It still had no answer 50 s later. During the gap, older flows left by the uplink untranslated.

**Cause,** by reading. An opened prefix with no route follows the default route. Linux settles NAT at a flow's first packet, and nothing forgets a flow when its way out changes.

**Test.** `test_a_flow_that_begins_while_the_lan_is_down_works_once_that_is_back` expects the failure.

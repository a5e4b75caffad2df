# The operator's DNAT to the LAN gets no answers

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** If your own DNAT leads phones to a host on a border's LAN that is not in `open_prefixes`, its IPv4 answers are lost unless that interface forwards. There is no fault.

**Cause,** by reading. `lan_in` is attached, and passes answers, only for opened hosts and resolvers.

**Test.** `test_a_host_on_the_lan_answers_what_the_operators_dnat_leads_to_it` expects the failure.

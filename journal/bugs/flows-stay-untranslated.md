# Open flows stay untranslated after `nat` is turned on

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** After a reload turns `nat` on, a flow that was already open keeps its private address. A VPN that keeps its port gets no answers for as long as it tries, and a connection hangs.

**Cause,** by reading. Linux settles NAT at a flow's first packet. `Uplink::configure` only rewrites the rules, and the sweep removes only entries that were translated to a lost address.

**Test.** `test_an_open_flow_is_translated_once_nat_is_turned_on` expects the failure.

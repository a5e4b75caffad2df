# A carrier's error and a translator's packets were dropped

**Found by** a tester of real providers' habits (a model).

| What was lost | Cause | Fix | Not chosen |
|---|---|---|---|
| An ICMP error from a carrier's router at 100.64.0.1, so an upload hung | A border with `access` has that address, and Linux drops a packet from one of its own. | The firewall gives such an error the source 192.0.0.8 (RFC 7600) before it is routed. | `accept_local` on every uplink would let anything in from those addresses. |
| All, by 464XLAT | The translator's IPv6 comes in by the uplink, unasked. | Where IPv6's default route takes another interface, a source that has a route of /96 or longer on the uplink may reach the internet. | `inbound_from` opens the district. Going by the kind of device would miss OpenWrt's nat46. |

**Tests.** `test_unusual_uplinks.py`. Only TAYGA was run.

# An opened office behind a tunnel got no answers through

**Found by** a tester (a model), on real daemons, with a tun such as WireGuard's. The office answered, and the phone got nothing.

**Cause.** The filter that lets answers in by an interface that does not forward read an Ethernet header, so it was left off interfaces with none.

**Fix.** Those get `tunnel_in`, which makes the same tests and adds the header.

**Cost.** One more program to verify at a start.

**Test.** `test_an_opened_office_answers_by_a_tunnel`.

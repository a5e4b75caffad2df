# A quiet VPN on port 53 is forgotten

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A VPN on UDP port 53 that falls quiet just after its handshake is forgotten within 50 s, where other flows get 3 minutes.

**Cause,** by reading. `forget_old_questions` goes by the port. It spares only entries that Linux calls assured, which takes traffic after the first 2 s.

**Test.** `test_a_quiet_vpn_on_port_53_outlasts_a_question` expects the failure.

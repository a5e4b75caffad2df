# Replies from an open prefix never prove the uplink

**Found by** the clients tester (a model), on real daemons. 0.3.0 has it too.

**How it showed.** With `open_prefixes = ["0.0.0.0/0"]`, a gateway stopped answering pings and went on forwarding. `uplink_replies` stayed 0, the standby took over, and a busy connection was reset.

**Cause.** An open prefix replaced all that the guards knew of its addresses, including which are public.

**Fix.** Each entry says both whether it is open and whether it is public, as a portal's already did. The private ranges inside an open prefix keep their entries.

**Test.** The `all` case of `test_only_answers_from_the_internet_count_as_the_uplinks_replies`.

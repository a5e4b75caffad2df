# A phone that was asked for its prefix could not reach the router's resolver

**Found by** the clients tester (a model), on real daemons. An IPv6-only phone slept past its lease, or idled for 10 s after crossing a split. It got its prefix and the internet, but no answer from the gateway's global address for 58 s.

**Cause.** [The question](prefix-rests-on-one-frame.md) puts that address on the link for a minute, and the router answered solicitations only for `fe80::1`.

**Fix.** It answers for both. A phone checks a neighbour by unicast from its link-local address, so only a search by multicast now shows that it has no prefix.

**Missed at first.** The kernel's stand-in still answered only for `fe80::1`, so such a phone could miss the resolver if the daemon stopped within that minute. It now answers for both too.
The first test of that passed without the fix, since the phone still knew the gateway's MAC address from the question. It now makes the phone forget it.

**Test.** `test_a_phone_that_was_asked_for_its_prefix_reaches_the_routers_resolver` in `tests/system/test_unprompted.py`.

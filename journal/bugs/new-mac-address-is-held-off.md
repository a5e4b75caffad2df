# A neighbour's new MAC address was ignored for 5 s

**Found by** the paths tester (a model). A mesh bridge lost a spare port, and so changed its MAC address. Its phones got nothing for 5 s.

**Cause.** An address was held for 5 s after its last fresh packet, against someone who repeats overheard packets. The hold outlasted the link that it protected.

**Fix.** The hold ends when the link becomes suspect. Waiting until it was down still cost 2.1 s. The next address must still come with a fresh, authentic packet.

**Cost.** None.

**Test.** `test_a_new_mac_address_is_taken_as_soon_as_the_old_one_fails`.

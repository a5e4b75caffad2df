# A router that was enrolled beyond a split kept the district split

**Found by** a tester (a model), on real daemons.

**How it showed.** One side enrolled a new router, and the other revoked an old one. The link that came back was the new router's own. Neither it nor its side got the new key, and no router listed a fault. With a link between two older routers, they merged.

**Cause.** `Membership::hand_to` hands the key only to a member whose record it has. That record cannot cross a link whose ends have different keys.

**Still open.**

**Test.** `test_a_member_from_beyond_a_split_gets_the_key_by_its_own_link` is expected to fail.

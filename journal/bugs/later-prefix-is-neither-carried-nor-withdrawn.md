# A prefix from across a split is neither carried nor withdrawn

**Found by** a tester (a model), on real daemons.

**How it showed.** A dual-stack phone was given a second prefix across a split, and walked back. Linux went on sending from the newer prefix, and lost every IPv6 packet. Only a merge or the end of the prefix's preferred lifetime would stop that.

**Cause.** Each such packet makes `Entitlement::judge_unserved` probe the known lease, whose answer by ARP cancels the credit. `Advertiser::advertise` withdraws only prefixes that another phone wins, or that it has advertised itself. The lab's phones keep only the prefix that they were told last.

**Still open.** A prefix that is denied credit should be withdrawn. That has not been tried.

**Test.** `test_a_prefix_from_across_a_split_is_carried_or_withdrawn` is expected to fail.

# `history` was certain of the wrong phone

**Found by** the tester of the operator's tools (a model). [The narrower doubt](history-never-certain.md) caused both faults.

**Two phones across a cut.** The keeper stayed certain of its own side's phone if the rival's lease ran out before the merge, or if it was off at the merge. It also trusted a new holder while the last one was
renewing on the far side. Now a time at which routers were missing is in doubt if any came back within a day, or the record has a gap in that day. So is a holder that follows another during an absence.

**A lease that had just ended.** The record was flushed only after the steward's reply, so the end was stamped later than the question. A question about the present now flushes first.
This made `test_a_lease_ends_in_the_record_when_it_ends_for_find` fail by chance.

**Cost.** Beside a dead router, any other router's return, or a restart of the keeper, puts the day before in doubt. A merge adds two lines to the file.

**Left.** The earlier holder is looked for only in the same day's file. A router that comes back after about a day is not taken for a merge.

**Tests.** `test_a_merge_that_brings_no_news_still_puts_the_cut_in_doubt` and `ADeadRouterLeavesInDoubtAFreeAddressAndItsNextHolderButNotAPhoneThatCameAway`.

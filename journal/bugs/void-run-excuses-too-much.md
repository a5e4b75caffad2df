# A void run excused an outage with no end

**Found by** a second reader (a model), in the checks' code.

**How it showed.** A phone that was never reached again counted as one missed deadline, so a late machine turned the failure into a skipped test. So did a lasting loop, a loser that was never told, and a lease that ran out unanswered.
The lab also stopped judging an outage or a conflict at its first miss. A winner that was named late thus hid two routers that named different ones.

**Fix.** The lab judges on after a miss. What is still awaited 5 s after its deadline, beyond the lab's own delays, is a violation of its own. The audit allows 10 s, ended or not, and decides that itself where its test used to.

| Option | Why it lost |
|---|---|
| Count whatever has not ended | A phone may walk on, or the run may end, just after the deadline. |
| In the lab, count whatever is long | A machine can hold up a start for over 10 s, which the lab does not measure. |
| Allow longer | The lab's tail is 12 s, and the audit's calm 14 s. |

**What it cannot see.** An outage that a roam or a fault ends within those seconds is still only late.

**Tests.** `VoidRun.*`, and `test_a_void_run_excuses_lateness_but_nothing_that_lasts`.

# A value that had failed its trial took a later one with it

**Found by** a tester (a model), on real daemons.

**How it showed.** A border had undone `nat=false`. A later `set link_kbps=5000` cost phones 10 s of internet, and the border undid that too. If `nat` was taken back first, it passed.

**Cause.** A failed value stays in `HeardSettings::untried_`. All of those share one trial, and each new one starts the count of trials again.

**Still open.**

**Test.** `test_a_value_that_failed_does_not_take_a_later_one_with_it` is expected to fail.

# The map shows the answer to an earlier search

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** On the map, a slow search's answer replaces that of a later search.

**Cause,** by reading. The page keeps whichever answer ends last.

**Test.** `test_the_answer_to_a_search_does_not_replace_that_to_a_later_one` expects the failure.

# `show` misses a lossy way out

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `show` finds nothing amiss at a lamppost whose only link toward the border loses 40% of frames, if it has another link that is clean.

**Cause,** by reading. `cause_in` blames the mesh only if every link is lossy.

**Test.** `test_show_blames_a_lossy_way_out_beside_a_clean_link` expects the failure.

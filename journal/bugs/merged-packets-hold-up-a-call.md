# Merged packets hold up a call (open)

**Found by** the phones tester (a model), on real daemons.

**How it showed.** With GRO on the uplink, 5 to 6% of a call's packets waited over 50 ms behind another phone's pages, and up to 83 ms. Without it the worst was 29 ms.

**Cause.** The outlet and HTB pass a merged packet of 22 kB whole, into the radio's queue.

**Weighed, and not built.** A TBF queue under each class would split merged packets that exceed its burst. But it drops plain ones that do, so the burst must follow the interface's MTU as well as the pace.
`gro_max_size` on the uplink is simpler, but slows a border with fast links, and Linux 5.15 lacks it.

**Test.** `test_merged_segments_leave_one_at_a_time` is expected to fail.

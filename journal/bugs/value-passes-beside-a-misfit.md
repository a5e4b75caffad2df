# A harmful value passed its trial while it was not in force

**Found by** a tester (a model), on real daemons.

**How it showed.** A `portal_page` from `set` did not fit the border's file. A wrong `nat=false` was set, and the page was then mended. From then on no phone had internet, and the border listed no fault.

**Cause.** With a misfit, `with_district_settings` keeps all the old settings. The trial runs anyway, finds nothing worse, and saves the value.

**Still open.**

**Test.** `test_a_value_does_not_pass_its_trial_while_another_does_not_fit` is expected to fail.

# A stopped update's settings reached every router

**Found by** a tester (a model), on real daemons.

**How it showed.** A bundle that turned a portal on stopped at its lead. A new router was given the same file before it had met any other. Once it was linked, every router had the portal, while `update` said that the update had stopped.

**Cause.** `Updater::publish_records` takes a router that knows no other for a whole district, and publishes the settings for phones with no wave open.

**Still open.**

**Test.** `test_a_new_router_spreads_no_settings_of_an_update_that_has_stopped` is expected to fail.

# A new border that heard nobody let its phones past the portal

**Found by** a reviewer (a model), by reading, and then shown on real daemons.

**Cause.** A portal that was given by `set` or an update is an order. A start waited for the orders only while it had a neighbour, so a router that was alone went by its own file.

**Fix.** With an operator's key, a router walls every phone in until it holds a signed order, has had a neighbour's orders, or remembers a neighbour from an earlier run. It lists a fault once a phone is there.
It is judged just after the orders are obeyed, so the wall never opens between their coming and the portal's.

**Cost.** A district's first router lets no phone out until `enrol`, or until it meets a second. A switch is a signed order, so an upgrade changes nothing.

**Left.** Two new routers that have met only each other let phones out. To wait for a signed order in every case would close that, but would cut off each district that has a key and has never given one.

**Tests.** `test_a_new_border_lets_no_phone_past_the_portal_of_a_district_that_it_has_not_met`, and the next two.

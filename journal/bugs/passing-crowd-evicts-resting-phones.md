# A passing crowd evicted the phones that stayed

**Found by** a tester (a model). 20,000 phones passed one router in 30 s, and the fifty that rested there lost their routes.

**Cause.** At 8,192 stations the router forgot those that it had heard longest ago, whether or not they had left.

**Fix.** A station with a route here goes last. Those with none go up to 1,024 at a time, so a crowd no longer costs a sort for each newcomer.
It has no other cost.

**Test.** `Crowd.APhoneThatRestsKeepsItsRouteWhileOthersPassThrough`.

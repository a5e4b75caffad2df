# K10: two routers acknowledged one named address, just after its owner was back

**Found by** the explorer, whose checks then excused it. The promises tester (a model) showed it up to 0.36 s after the link was back.

**Cause.** The owner lent at once when it rejoined, while a router far away still stood in for it.

**Fix.** For an address that a phone names and does not win, a steward waits until a merge is 1 s old, and until the routers before it have said what they lent. A stand-in is asked only after 1 s, in which the route to an owner
that is back arrives. The first half alone left duplicates up to 0.15 s after the mend, when no router had noticed the link.

**Cost.** A phone that names an unknown lease whose owner is out of reach waits 1 s longer for its ACK. It is routed on credit meanwhile.

**Still so, and why.** While the owner really is out of reach, or seems so, two phones that name one address on the two sides both get an ACK. Each router sees just what it would see if it alone were asked, so it
answers both cases or neither. Silence would not stop the sharing, since both phones use the address already, and in a trial it lost a running lease in 33 of 2,000 seeds. The duplicate is reported and settled like any other.

**Tests.** `Absence.AnOwnerThatIsBackLendsNoNamedAddressUntilItsStandInHasAnswered` and `Absence.AStandInLendsNothingWhileTheRouteToTheOwnerMayBeOnItsWay`.

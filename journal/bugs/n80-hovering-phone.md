# N80: a hovering phone was held and reported as a clone

**Found by** the core tester (a model), on real daemons.

**How it showed.** Phones changed between two routers four times a second, with no event from access points that still listed them. They were reported as clones, and lost up to a quarter of their packets.

**Cause.** Any answer after the loss of a route counted as a sign of a clone. A hovering phone was sometimes back in time for a later probe.

**Fix.** Only an answer within 200 ms counts, which is to the first probe. A clone has not left, and answers that one.

**Cost.** A clone that keeps asking for the gateway, and loses the first probe, takes one more round to be held.

**Test.** `OnePhone.OneThatHoversIsNoClone`. With a fixed rhythm it did not fail; it takes stays of random length.

**A regression,** found by the tester of the routing fixes (a model). Clones that answered 250 ms late, and asked for the gateway twice a second, were never held. A phone that answers both the first and the second probe
now counts too, however late, and a contest gives the other phone 0.3 s before it counts a probe as ignored: `OnePhone.ClonesThatAnswerLateAndKeepAskingSettle`.
Counting a late answer only when no second probe had gone out was tried first, and changed nothing.

**A second regression.** The second tester of the core's fixes (a model) showed that a phone which flits for 10 to 80 ms to a router 60 ms away, every second or two, was held as a clone: 13 or 14 of 20,
against 6 to 10 on 0.3.0. It is back before the news that it left, and so answers the first probe as a clone does. [K16](k16-far-clones.md) had cut the answers needed from three to two.
An answer no longer counts if the phone arrived within one round trip before it lost the route, unless that is a second or more. Each arrival explains one loss, so clones that take the route back and forth still count.
The test is `OnePhone.OneThatFlitsToAFarRouterIsNoClone`.

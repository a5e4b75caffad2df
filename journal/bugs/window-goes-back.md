# A slowed download's window went back

**Found by** the phones tester (a model). The edge went back 25 to 63 times in 3 MB, by under 1 kB. No harm was seen.

**Cause.** The border noted the edge before it rounded the window up to a unit of its scale.

**Fix.** It notes the rounded edge.

**Cost.** A window shrinks by whole units, and so a little more slowly.

**Test.** `Window.TakesBackNotEvenPartOfAUnitOfItsScale`.

**That left a fault** for a unit that is longer than a segment. The edge is the acknowledged byte plus whole units. If an acknowledgement advances by less than a unit, any smaller window moves the edge back.
So such a window either goes back or never shrinks. The border let it go back, by under a unit.

**A second reader (a model)** finds no limit here. That argument leaves acknowledgements as they are. A border could hold them back until they have advanced by a unit, or lower the scale in the SYN, which it sees. Either may cost more than it gains.

To hold one back safely, the border must have passed on enough data to draw another, and must let every repeated one through. That was not built.

**The second fix** leaves such a window alone, as it does a signed one. That is a scale of 11 or more, so such a download is slowed by loss at the full link. The test now takes every scale.

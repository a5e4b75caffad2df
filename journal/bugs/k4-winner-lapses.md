# K4: packets went to a winner whose lease was over

**Found by** the audit (20111) and the explorer (`--conflicts` 51030991).

**Cause.** A claim stops counting when it lapses, but the only event was its freeing, 10 s or more later. Until then the old winner kept the route, and got the new winner's packets.

**Fix.** A router reviews a station at the moment when any claim lapses on a disputed address of that station.

**Cost.** None.

**Test.** The scenario `found-winner-lapses`.

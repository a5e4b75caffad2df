# Lapsed flows came alive after 4.9 hours

**Found by** the design review (a model), and shown on `FlowSet` alone. A resident's UDP port took the exit that it had had 4.9 hours before.

**Cause.** An entry's date has 14 bits, and nothing cleared one while its set was in use.

**Fix.** Reading a set clears the entries that are older than any flow's life. A border reads each at every sweep, and a router at least every 22 minutes.

**Test.** `PhonesFlows.StayLapsedWhenTheBeatsWrap`.

# A restart that added a mesh interface lost packets

**Found by** the paths tester (a model), on real daemons.

**How it showed.** A border was restarted to take up a new cable, which was a shorter way. Nothing left by it for 1.5 s.

**Cause.** The new daemon advertised itself on the cable. The last daemon's programs still forwarded, and dropped wrapped packets from an interface that they did not know.

**Fix.** Until the takeover, a mesh interface that has none of the last daemon's programs counts as down. If all are so, they are used, or there would be no catch-up.

**What failed.** At first the second look at the cable found the new daemon's own program there, and took it for the last one's.

**Cost.** The new link comes up about 1.5 s later.

**Test.** `test_a_border_that_takes_up_a_shorter_way_loses_nothing`.

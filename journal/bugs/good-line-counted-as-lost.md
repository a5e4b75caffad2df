# A good line's idle connections were reset

**Found by** the tester of the borders' fixes (a model), before release. A quiet border's two far hosts went off the net, and a phone tried one for 5 s. The line counted as lost, and the phone's idle connection to a live server was reset 50 s later. 0.5.0 keeps it.

**Cause.** The fix in [bugs/dead-line-behind-a-modem.md](dead-line-behind-a-modem.md) took several silent far hosts for a lost line if phones heard nothing. Idle phones hear nothing too, and the doubt sent elsewhere every new connection that could have ended it.

**Fix.** That part is undone. Far hosts cause only a doubt.

A dead line is now told by [asking the servers of those idle connections](dead-line-behind-a-modem.md).

**Test.** `test_a_good_line_is_not_lost_with_its_far_hosts`.

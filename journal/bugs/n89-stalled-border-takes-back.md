# N89: a border that has stalled takes the traffic back

**Found by** the tester of the border fixes (a model), on real daemons. 0.3.0 has it too.

**How it showed.** The active border stood still for 6.5 s, and the standby took over. On waking the first won again, and connections through the standby were reset. It showed in 7 of 10 tries, and then
in none of about 50 on a quieter machine.

**Likely cause.** On waking it counts its routers while its routes still stand, and claims one more than the standby. This is not confirmed: it did not show again on real daemons, nor
in the simulator at 40 phases, where the links go down first.

**Fix.** An active border that finds that it has stood still for some 3 s takes its count as 0, whatever its routes say, until it has counted twice afresh.

**Cost.** A timer each second on the active border. It loses a merge that comes within 8 s of such a stall.

**Test.** `Borders.OneThatStalledAndWasRelievedStandsBy`, which forces that order, and fails without the fix.

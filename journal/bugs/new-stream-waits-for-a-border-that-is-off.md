# A new stream waited for a border that had long been off

**Found by** a reviewer of 0.5.0 (a model), where it was a known issue. While any border was off, for up to a day, a UDP stream that began within 0.5 s of a roam waited 35 s and was ended.

**Cause.** The test of rhythm took it for a call from beyond the split, though the phone had come straight from a living neighbour.

**Fix.** The old router says whether it heard the phone in the last 2 s, by the time that its kernel already keeps for replays. If so, and every absent border was lost over 35 s ago, there is no test.
That is the case which [a second reader](../limits-of-exits.md) found to be no limit.

**Still open** for a phone that was silent for 2 s before its roam, for one that only asks for its gateway, in a split's first 35 s, and after a router of 0.5.0.

**Cost.** Two bytes in a handover. A call that begins during a visit of under 2 s beyond an old split now moves.

## A waiting stream was not freed at the merge

**Found by** the tester who kept the record (a model), on real daemons. If its phone had roamed once more, such a stream stayed held with every border in reach.

**Cause.** A flow that came in a handover with no exit might have been a stranger's, whose border nobody here has heard of.

**Fix.** The handover says that the phone is no stranger.

**Tests.** `NewStream.*`.

# New flows stuck to a provider that had just died

**Found by** the exits tester and the tester who kept the record (both models), on real daemons. A UDP handshake that began 0.2 s after its provider died was refused after 37 s, though another border worked. TCP took 3 s.

**Cause.** A datagram flow was bound at its first packet, and a SYN was freed only once its exit counted as lost.

**Fix.** A datagram flow is marked as unanswered for its first two beats. Such a flow, or a SYN, takes another exit if it tries again after the first doubt.
Moving it at once was tried first, and moved a call that had sent one datagram and then sat out a short cut.
A flow that stays unanswered for longer may expect no answer, and waits as before.

**Tests.** `Waiting.IsNotForAFlowThatHasNeverBeenAnswered`, and `PhonesFlows.LeaveALostExitAtTheirNextTryOnlyIfTheyWereNeverAnswered`.

**Cost.** A one-way stream whose provider fails in its first 3 s changes its public address.

## A border that has just died

Its handshakes still waited 35 s. Moving them after 0.3 s had been tried and undone, since the explorer found one-way streams that moved at a graceful restart (`--exits --most-routers 12`, seeds 910057 and 910095).
[A second reader](../limits-of-exits.md) then judged that such a flow is no call yet.

**Fix.** It stays open for 0.4 s after the loss, so that the kernel notes an answer by a border that is only restarting. With none, its next try takes another exit. The lab no longer counts that as a reset.

**Tests.** `Waiting.AHandshakeLeavesABorderThatHasJustDied` and `ConnectionKept.LetsAFlowMoveOnlyIfItsExitFailedAtOnceAndItHadNoAnswer`.

**Cost.** A one-way stream also moves if its border goes out of reach in its first 3 s.

**Left,** by reading: a handover does not say that a datagram flow is unanswered, so one whose phone roams before its next try still waits.

## The border that it left let a guess out

**Found by** the explorer (seed 8101639). A call began by a dead provider, and went on by another exit. At a roam 15 s later, a guess reached the first border, which still had the flow on record.

**Fix.** A border passes no guess for a datagram flow that ended there unanswered, in its first two beats. `found-guess-reaches-the-border-that-a-new-call-left` shows it.

**Cost.** A flow that roams before its first answer, and in its first two seconds, loses what it sends before the handover.

# A wrong exit reset a TCP connection

**Found by** the exits tester and the design review (both models), on real daemons. With no fault, a half-closed download was reset after a roam, and so was a connection that shared its fingerprint with a short one.
A phone with 80 connections lost some after its router died. A border that had seen only a connection's first SYN, or a stray segment, later claimed it.

**Cause.** Only a border's NAT knows who has a connection. The routers kept lossy copies, took them for the truth, and any border reset what it did not know.

**Fix.** A border marks its reset. The phone's router catches it, and asks every border's connection tracking about the very ends (`Inquests`). It asks about an unplaced segment too.
A border tells of no stray, a border's word ages while it is kept, and a lone SYN outdates nothing. The old rules of placement stay, as hints, which is also what works beside 0.5.0.

**Tests.** `test_hints.py`, the scenario `wrong-hints-reset-nothing`, and `PhonesFlows.ThatOnlyStrayedToABorderAreNotToldOf`. `explore --exits` now corrupts hints.
The simulated border reset at once, where a real one waits 2 s. Both now compile `let_out.hpp` and `gate.hpp`.

**Not done.** A border could refuse at once, but a router of 0.5.0 would deliver that reset in the moment after any roam. So it still waits 2 s.

**Cost.** A wrong hint stalls its connection until its next retransmission after those 2 s. For 35 s after a border is lost, a connection that none has waits for it, unless its own border has just rebooted.

## What the fix broke

The first two and the last two were found by the phones tester (a model), and the others by the fix's own testers (models too).

| What showed | Cause | Fix |
|---|---|---|
| A roam reset 10 of 10 connections to the portal. | Every TCP guess was left to connection tracking, and the border's own services reset what they do not know. | A guess passes only if the border's set has it open, as in 0.5.0. |
| A roam reset a connection whose ports a closed one had used by another border. | The same: the NAT passed the guess for its entry in TIME_WAIT. | The same. A border also disowns such an entry when it is asked. |
| A refused connection hung for 35 s while any border was off, and each roam began those again. | The clock was the inquest's. | It is the lost border's, so nothing needs handing over, and one that has long been off delays nothing. |
| It also hung beside a border of 0.5.0. | That never answers the new question. | A repeated question is sent in the old form too. An answer says whether its border knows the new one. |
| 5 of 200 connections by two borders were reset at a roam to a router of 0.5.0. | That has one page and one overflow, and cannot hold over 16 flows in a row with other exits. | Connections that spill from the first page share one exit, as they did in 0.5.0. |
| After that fix, one burst bound a phone's later connections to its border, even a drained one. | A free place in a later page was cheaper than a closed one in the first, so nearly all spilled. | Only a row of live flows spills. An overflow whose exit is outranked takes no more. |
| A border that came back took over a new connection with an ended one's ports. | The old one's inquest was still open. | It closes when the kernel begins the flow afresh. An open flow moves only after its own exit has spoken. |

Trusting a hint whose SYN this router saw was not done, since a repeated SYN or a shared fingerprint makes even that wrong.
The spill's rule is always on, since no router knows whether 0.5.0 still runs somewhere. It can go once updates need not pass through 0.5.0. It costs a very busy phone a longer path for some connections.

**Tests.** `PhonesFlows.LeaveABorderAsGuessesOnlyWhileTheyAreOpenThere`, `Waiting.ARefusedConnectionIsResetInTime*`, `Waiting.IsNotForARefusedConnectionIfABorderHasLongBeenOff`, `Waiting.LeavesNoQuestionOpen*`, `FullSet.*`, and `test_exits_beside_last_release.py`.

**A seed that still fails.** In `explore --exits`, seed 8201706 corrupts the hints during a handshake, while a border is dead, and five SYNs get no answer. It holds without that step.
By reading, the hint names the dead border. The lab writes it straight into the kernel, so no review drops it, as one does a hint that is handed over.

**Still open.** `stale-exit-from-an-earlier-visit`, from the explorer, resets a download with plain routes, on 60 seeds of 60. It holds with anchored ones, and without any one of its three restarts. Real daemons held on six runs, of which two were void. It was not traced.

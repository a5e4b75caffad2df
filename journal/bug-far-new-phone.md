# A new phone is reached late from the far end of a long, lossy mesh (open)

**Found by** a model that ran `day --seconds 60 --seed 724` again in the simulator, on 1,200 routers. Five of 1,800 new phones had no packets from some far router until just after their 2 s.

**How it shows.** On a line of 55 routers whose links lose 15% of attempts, `roam_reached` breaks on 8 of 12 seeds. 0.3.0 breaks on 5 of those 12.

**Cause.** Not traced. News that takes nearly 2 s to cross the line is the likely one. A new phone's packets now [wait for its location](bug-n16-lasting-loop.md), which may have made it commoner.

**Test.** `new-phone-far-along-lossy-links`, expected to fail.

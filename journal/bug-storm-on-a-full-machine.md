# A storm on a full machine cuts phones off for longer than under 0.3.0

**Found by** running `storm` on 1,200 real processes, in turns with 0.3.0, on seeds 3401 to 3403. **Open, and not traced.**

**How it showed.** At 212d427 `roam_reached` broke 101, 130 and 97 times. The earliest of each run began 25 to 27 s in, and the longest of those lasted 5 s. 0.3.0 broke nothing. An earlier run of 0.4.0, on seed 3101, broke nothing either.

**What is known.** Every run was void. The longest wait for a core was 0.8 to 1.3 s, against 0.5 to 0.6 s, and 0.4.0 used a fifth more processor time in all. So the shared machine may be the whole cause, but that is not shown.
In `rush`, 0.4.0 also resumed 200 to 300 sessions against 10 to 20, and dropped 3,000 to 4,500 routed messages against almost none. Those counts include the warm-up.

**Test.** None, since it takes the whole machine: `sudo bench/figures "storm --seed 3401" --engine procs`.

# A budget that is counted

**The problem.** 0.5.1 took 27% more processor time than 0.5.0, and no test saw it. A timed test could not have: runs on a shared machine differ by 30%.

The simulator now [counts](../docs/lab.md#counting-work) what daemons do, and `unit.lab_sim.Budget` holds one storm of 64 routers and 640 phones to those counts.

| The mean of four seeds, at 11005391 and at c9ae3446 | Wake-ups | Frames sent | Allocations |
|---|---|---|---|
| An idle router's second | 29, 15 | 21, 12 | 223, 43 |
| A roam, at 240 a second | 38, 26 | 25, 16 | 378, 117 |
| The cut, and a router's death | 9,700, 7,000 | 7,300, 5,100 | 94,000, 33,000 |

The limits follow the second. The spread and the compilers were compared only before it.

- Each figure is all the work of its seconds. Subtracting the idle work would leave small differences of noisy numbers.
- The means of three seeds were within 2% of their middle for a roam, 6% for the cut, and 9% for an idle second. So the slack is about 15%, and 20% when idle.
- GCC, and Clang with sanitizers, gave the same counts. The sanitizers have their own `operator new`, so there a hook of theirs counts. The lab is not built for MIPS.
- At 5be4ad14 the cut took 13,400 wake-ups and 160,000 allocations, which would fail.
- An allocation by a model is not the router's, so the models switch the meter off.

**It does not see** the daemon's shell, system calls other than `bpf` and syncs, or code that got slower for the same counts. The storm is small, so a cost that grows with the square of the district shows only faintly.

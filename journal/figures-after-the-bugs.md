# What the new rules and the BPF path cost at full size

`tidemesh-lab generate rush --seed SEED`, run with `--engine procs`: 1,200 daemons and 60,000 phones on 32 cores of an otherwise idle AMD EPYC virtual machine, with no NAT. 0.4.0 (81da8e1) and 16f25834 took turns.
All six runs were valid, and broke no promise or other check. None had a loop. Each cell has 0.4.0 first.

| | Seed 5101 | 5102 | 5103 |
|---|---|---|---|
| Gap over every roam, p50, ms | 12.7; 13.0 | 13.1; 13.2 | 12.8; 12.7 |
| p99 | 80.9; **99.7** | 53.5; **54.6** | 46.6; **57.4** |
| The worst | 375; 369 | 353; 346 | 316; **686** |
| Download stall, p99, ms | 528; 623 | 549; 595 | 615; 506 |
| Probes lost in a roam, mean | 0.003; 0.031 | 0.008; 0.008 | 0.062; 0.036 |
| A daemon's CPU, mean, % | 1.02; **1.10** | 1.00; **1.07** | 1.02; **1.06** |
| Memory, max, MB | 13.7; **142.9** | 13.7; 14.0 | 13.4; 13.6 |
| Flash, MB a day | 96; 96 | 99; 100 | 99; 99 |
| Control share, steady, % | 9.5; 9.7 | 8.7; 8.1 | 10.4; 9.9 |

Nothing here got faster, and none of the changes was meant to. The p99 is higher on each seed, though by less than the seeds differ. Daemons take 4 to 8% more processor time, and the whole machine 14% more.
The lab's worst lag rose from 12–24 ms to 28–84. None of that is traced. Each uplink's daemon now keeps a firewall, and the lab's own threads run the forwarding programs, so those are the first places to look.

## One router of 143 MB

0.4.0 once reported 137 MB in a storm, so this is not new. Both are about 128 MB over the usual. The figure adds a daemon's peak RSS, its BPF maps and an estimate of its kernel tables, and the run did not keep the parts.

**Cause.** It was the lab's own peak. `posix_spawn` returns just before the child gives up its parent's memory. On a full machine a start can take over a second, so the first reading is due at once, while the child still waits for a core.
A run that printed each jump showed it: all five that were read were first readings, of 131 to 144 MB, from a process still named `tidemesh-lab`. No daemon leaked.

**Fix.** A child whose `exe` is still the lab's counts as 0 (`Process.PeakMemoryLeavesOutTheLabsOwnBeforeExec`).

**A right guess, wrongly dropped.** This was the first suspect. But 3,000 spawns from a parent of 130 MB never showed it, nor did 1,000 more on one core. The moment is short unless the child loses its core in it.

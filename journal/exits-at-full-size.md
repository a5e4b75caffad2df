# The first full-size run with NAT

`rush --nat --seed 5201` ran once at 41549552, with 1,200 daemons and 60,000 phones, on 32 idle cores of an AMD EPYC virtual machine.
**It was void:** the lab stalled for 117 ms, and a daemon waited 626 ms of one second for a core. The [runs without NAT](figures-after-the-bugs.md) had other seeds and were not made side by side with it.

| | With NAT | Without |
|---|---|---|
| `connection_kept` broken | 0 of 157 | |
| `lease_saved` broken | **699** of 60,702 | 0 |
| Other promises broken; loops | 0; 0 | 0; 0 |
| Gap over every roam: p50, p99, worst, ms | 18, 157, 846 | 13, 55 to 100, 346 to 686 |
| Download stall, p99, ms | 2,556, and **at least one never ended** | 506 to 623 |
| A daemon's CPU, mean, % | 1.39 | 1.06 to 1.10 |
| Control share, steady, % | 12.3 | 8.1 to 9.9 |

The stalls are not traced. Routers counted 2,343 guesses, and borders refused 1,227 packets as wrongly guessed. 2,820 inquiries made 67,225 questions.

## Routers took 250 s to start

0.4.0's took 51 s. After 97 s, only 126 were ready. But the warm-up waited for at most 90 s, and then admitted residents to islands of running routers, which lent the same addresses.
The checks took the district to be whole. The 20 violations that were read all date from that time.

**The lab** now waits until no router has become ready for a minute (`WarmUp.AdmitsNoResidentWhileRoutersAreStillBecomingReady`). The run has not been repeated.

**The cause is open.** In a second start, on Linux 6.18, the BPF verifier had 97.5% of the samples from second 18 to 24, and no lock showed. If it took the whole start, that is about 5 s for each daemon.
On Linux 7.3, with 24 daemons, it takes 0.21 s each, where 0.4.0's programs take 0.08. So the kernel of the tests hid it, [as it has before](bug-verifier-gives-up.md).
Not tried: global functions for flows and wrapping, which are verified once in each program, and loading only the programs that a router uses.

**A wrong guess** was a lock that all namespaces share, [as last time](bug-district-never-starts-on-one-kernel.md). A first profile, with `ps` beside it on the full machine, did not end in 150 s. The second kept two cores for itself.

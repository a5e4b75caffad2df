# Running 1,200 daemons on one machine

Figures are from 32-core AMD EPYC virtual machines, one run each.

## The design

- **Cleaning up.** A handler cannot run after SIGKILL, so nothing depends on one. Namespaces are unnamed, `/run` is a
  private mount, and the first process of the daemons' PID namespace is `cat`, reading a pipe from the lab.
- **Two kinds of thread.** Making a namespace, a TAP or a route waits for a lock that the whole machine shares. So
  frames are carried by real-time threads that make no such call, and each router has a thread of its own for
  the rest. TAPs are persistent, so they go with their namespace in a batch: 100 routers stop in 0.1 s.
- **The disk.** A file in memory forgets nothing at a power cut, and shows no syncs. Loop devices or FUSE would put
  every write through more machinery; neither was built. A seccomp filter passes only the syncs to the lab. That gives
  lost writes, wear and failing disks together, and catches a daemon that forgets to sync its folder.
- **The wall clock.** libfaketime was the plan. But the daemon takes a packet's age from the kernel's timestamp, which
  libfaketime leaves alone, so it would have made a fault that no router can have. A small library shifts both.
  The daemon later became static and silently ignored the library, so such routers run a dynamically linked twin.

## What limited the size

The first full `ferry` (6b7a8bd) filled all 32 cores: 72% daemons, 24% lab, 350,000 context switches a second.
Routers took their own delays for pauses and caught up again, over 4,000 times, and the warm-up lasted 200 s.
The profile was flat. The cost was in waking: 205 times a second in each router, at about 80 µs, mostly for a
received multicast. In the lab, a third of the time went on waking daemons on other cores.

With 900 routers and 4,000 phones (88c8466):

| Lab | Daemons | Lab | Lag p99 | Handover p50, p99 |
|---|---|---|---|---|
| 16 free threads, 200 µs tick | 10.9 cores | 7.0 cores | 0.85 ms | 13.0, 42.4 ms |
| 32 threads pinned with their routers, 500 µs tick | 7.9 cores | 5.4 cores | 0.90 ms | 13.7, 44.7 ms |

The second is the default on a full machine; `--pin` and `--tick-us` choose. It errs on the slow side. Runs that
would have told pinning from the tick, and tried `SCHED_BATCH`, were cut short in the warm-up and gave no figures.

The larger gain was in the daemon, which no longer wakes for routine multicasts ([event loop](event-loop.md)):
96 wake-ups a second, and 15.7 cores for the whole `ferry`.

Admission was the next limit, since every router takes in every lease. At 1,500 phones a second, 60,000 took 100 s and
once left 279 unserved. At 720 a second they took 84 s, with no router falling behind.

## The void rule was too lenient

The first rule used the frames' lag and the daemons' mean wait for a core. A full `storm` passed it, with a lag of
1.2 ms and a mean wait of 1.7 ms, though routers counted 2,821 pauses that the scenario did not hold. The lab's threads
have real-time priority, so they stay punctual while the daemons starve, and a mean hides a few bad seconds. Each
daemon's wait is now read every second (1624c41). The next `storm` showed 1,270 ms, and was void. It remains so:
the burst after the cut needs more than 32 cores.

# Half of the tests on real processes failed together, twice

**Found by** CI, on a virtual machine. The load passed 400, and daemons, babeld and BIRD all waited for the kernel's routing lock.

**Cause.** The second time, the host was withholding 41% of the processor time, and nearly all of the rest went on waking threads. The busiest labs then took over two cores each, and 24 ran on 32 cores.
The first time was not measured.

**Change.** The `procs` stage runs 12 at once there. No test's limits, timing or workload changed. It has not been shown that this is enough on so busy a host.

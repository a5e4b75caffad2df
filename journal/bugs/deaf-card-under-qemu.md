# The emulated MIPS router went deaf

**Found by** a run of `./test boot` on a busy machine, in which both MIPS tests failed. At a low priority, 2 of 23 further runs did.

**How it showed.** A link went down during the download, and stayed down. The board's Hellos still came.

**Cause.** The test's board. In the guest's `/proc/interrupts`, the interrupt that two cards share had stopped counting. qemu runs no firmware to make it level-triggered, so one lost edge is the last.

**Fix.** The guest's first process sets the trigger mode. Then 40 runs of 40 passed at the lowest priority. No limit was changed.

# The daemon wrote over the kernel's new flows

**Found by** the design review (a model), and shown on real daemons by the tester who tried its suspicions. Phones asked for their gateway and at once opened UDP flows. Up to 142 of 8,000 changed their public address at the next roam.

**Cause.** The daemon read a whole set and wrote it back, or deleted it as empty. A flow that began in between was lost.

**Fix.** The daemon runs a small BPF program, `edit_flows`, which changes single words, and only if they are still as it read them. Otherwise it reads again. A hosted phone's set is never deleted.
The program is run by `BPF_PROG_TEST_RUN`, since during a restart the hub still has the last daemon's.

Its comparison and its store are two instructions, since MIPS has no 64-bit exchange. So a packet on another processor can still meet a gap of nanoseconds, at the very same word.

**Test.** `PhonesFlows.ThatBeginWhileTheDaemonWritesAreKept`.

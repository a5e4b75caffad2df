# A router whose start was slow became ready without having listened

**Found by** the audit, on a busy machine (`small_fragment.large_is_firm`).

**How it showed.** The kernel's routing lock was contended, and daemons took up to 5 s to set up their interfaces. Eight of 21 logged `ready` within 0.5 s of their last interface coming up, and before
any neighbour. They then gave tentative leases in a district of 21. At a first start such a router also takes the whole pool for its own, and after a restart it serves from its disk alone.

**Cause.** The waits for neighbours counted from the making of the `Router`, whether or not it ran. Only a pause of over 5 s began them again.

**Fix.** A stall of over 0.1 s does not count toward the waits for links, and a router is ready only once it has run for 2.5 s.

**Cost.** A router that stalls as it starts has caught up that much later. It is ready later only if the stalls come to over 1 s.

**Test.** `Start.ARouterThatWasHeldUpStillListensBeforeItAnswers`.

**Not tried.** Adding the stalls to the whole 3.5 s is simpler. But starts on a busy machine often stall for 1.2 s, and would then come within 0.3 s of the 5 s that are promised.

**What remains.** The audit counts those 5 s from when it launches a daemon. If the machine holds most daemons up for 1.6 s before they run at all, an early one is ready before nine others can confirm,
and `large_is_firm` breaks. A sleep before 14 of the 21 showed that. The audit also does not see a stall of the thread that writes kernel routes. In one run, `--clean` on a dead router took about 4 s, its neighbours'
default routes went through it for as long while their host routes moved at once, and `roam_reached.internet` broke. The shared lock is the likely cause. The checks allow for neither.

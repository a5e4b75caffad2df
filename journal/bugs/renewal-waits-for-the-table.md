# A renewal waited for what only a new grant needs

**Found by** the explorer (`restarts-prolong-a-blackout`), and by a soak on real daemons. Models traced all three cases.

| Case | Cause | Before | After |
|---|---|---|---|
| Rolling restarts after a blackout | The word "whole" passes only between neighbours, so it trails the wave. Each change of reach also began the wait for disks again. | A lease ran out on 26 seeds of 40. | On none |
| A router that serves alone gets its link, among 56,000 leases at 30% loss | It stopped answering until it had pulled the whole table. | Phones waited 8 to 11 s. | 0.04 s for a known lease and 1.8 s for a new one, in one run |
| Syncs of 2.6 s | A save waits behind another write, and a reconnecting phone gives up at 5 s. | It lost its lease. | It is told its time left after 2.5 s. Only a unit test shows that. |

**Rule.** Only lending and refusing need the whole table. A router that has caught up, and is still not ready 7.5 s after its start, renews the leases that it knows.
One that has served goes on as a small fragment does, but borrows every new address from a steward that is ready, so it adds no duplicate.

**Why a recalled claim stays recalled.** A renewal makes a claim running, and that beats a rival of a higher generation on a disk that is still to be heard. So a router that has never been ready gives the renewal a deadline, which keeps its rank.
The witness is sent that deadline too. The model finds the fault without `kept_rank`.

**Why a recalled claim is told no time left.** Time stood still on its disk. Another router may yet cut the claim short, and the phone would then use the address beyond it.

**Not chosen.** Awaiting each router's disk only once, by its hardware address, was built and taken out. With the rule above, 40 seeds held with it and without it, and routers were ready about 0.2 s sooner.
A timer of 4 s for each exchange would delay every renewal for as long as the wave lasts. One moment for the whole router needs no state in the exchange.

**Tests.** That scenario, `Unready.*`, `LateLink.*` and `SlowDisk.APhoneThatReconnectsIsToldTheTimeThatItsLeaseHasLeft`.

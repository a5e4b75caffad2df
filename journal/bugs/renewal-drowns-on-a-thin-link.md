# Short leases ran out on thin links

**Found by** a tester (a model), on links of 48 kbit/s. [Earlier mends](overload-ends-short-leases.md) left it open.

**Cause.** The link's own queue drops most letters, and more are dropped while they wait for its budget. A search for a witness then paused for up to 4 s, and turned to routers several hops away. A lease of 30 s had time for five tries.

**Fix.** In a lease's last 15 s, the router asks its neighbours in turn every 250 ms. Those letters and their answers wait for no budget. A router sends 100 a second at most.

| Rule | Seeds in which one of 300 standing phones lost its lease |
|---|---|
| As it was | 10 of 12, and up to 69 phones |
| Neighbours only, every 250 ms, through the usual queue | 4 of 12. The repeats were the largest topic there, and so were dropped first. |
| Past that queue, every 500 ms | 4 of 110 |
| The same, every 250 ms (built) | 2 of 110, and up to 25 phones |

Starved routers lost none in six seeds at 500 ms, and the test of them holds.

**Cost.** Only a lease that is near its end pays: a small frame each way for each try.

**What is left.** Nothing can pass the radio's own queue. Where the routers' traffic keeps that full for 15 s, leases still run out: about 110 of 300 at 24 kbit/s, where all did before (`overloaded-renewals-thinnest`). That needs budgets that follow such a link's rate.

**Test.** `overloaded-renewals-thin`.

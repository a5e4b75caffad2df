# A home for each phone, or an exit for each flow

**The problem.** Behind NAT a connection must keep its border, and [0.4.0 resets one in five](nat-in-the-lab.md). Either each phone has a *home* by which all its packets leave, or each flow has its own exit.

**Decision: an exit for each flow.** With no fault both keep every connection. When a border is out of reach, a home must either move, which resets the old connections, or stay, which refuses the new ones.
`connection_kept` forbids both.

## The home, as it was built

[The patch](../bench/alternatives/home/home.patch) runs only in the simulator. A phone's first router gives it the best border. That is a field of its location, which floods carry only when it changes.
It takes a new home at its first packet after the old one has been lost for some patience, of 0 or 35 s. An idle phone keeps its home, since a push channel may be silent for 30 minutes.

It was given the benefit of two doubts. A home is 11 bits, though real borders would have to agree on such numbers. And the model kernel asks the daemon about each packet, at no cost.

## Results

[`contest.py`](../bench/alternatives/home/contest.py) simulates 400 routers, 8 uplinks and 4,000 phones. Each cell has seeds 5201, 5202 and 5203. *Flow* is the first version that worked,
before the explorer's findings were fixed. *Nearest* is the routing of 0.4.0 without NAT, where nothing can be reset.

- **Walkers:** `rush`, with a 5 s call through each of 400 roams.
- **Trams:** 24 riders cross the district in 300 s, or fast ones in 100 s. Each holds one slow connection, and makes a new call every 5 s.
- **Storm:** `storm`, with 160 such calls at its peak.
- **Cut:** `ferry` with 400 calls, and every second border is cut off for 10 s.

| Times that `connection_kept` broke | Flow | Home that moves | Home that waits |
|---|---|---|---|
| Walkers, and all trams | 0 | 0 | The same, with no fault |
| Storm | **0** | 43, 7, 15 | 1,231, 135, 342 |
| Cut | **0** | 57, 49, 50 | 734, 646, 817 |

| Figure | Workload | Flow | Home that moves | Nearest |
|---|---|---|---|---|
| A call's hops, mean | Walkers | 7.6, 2.8, 3.1 | 7.6, 2.9, 3.1 | 7.5, 2.7, 3.1 |
| | Trams | **9.3, 7.1, 9.1** | 18.1, 14.5, 19.0 | Not run |
| | Fast trams | 17.8, 13.2, 13.4 | 18.2, 14.6, 19.0 | 4.8, 3.5, 3.4 |
| Its delay, p50 ms | Trams | **13, 10, 10** | 62, 44, 66 | Not run |
| Its gap upstream, p99 ms | Walkers | 87, 73, 73 | 79, 67, 80 | 76, 68, 69 |
| | Trams | 67, 66, 70 | 73, 71, 81 | Not run |
| | Fast trams | 339, 102, 176 | **70, 70, 71** | 66, 64, 66 |
| | Cut | 83, 238, 83 | 72, 91, 73 | 70, 68, 67 |
| Its gap downstream, p99 ms | Walkers | 201, 88, 81 | 163, 84, 84 | 132, 76, 87 |
| | Cut | 181, 188, 228 | 174, 167, 169 | 107, 90, 120 |
| Handover gap, p99 ms | Walkers | 135, 30, 31 | 79, 27, 32 | 52, 28, 30 |
| | Trams | **20, 20, 20** | 51, 31, 44 | Not run |
| | Storm | 170, 97, 69 | 500, 63, 62 | 73, 61, 57 |
| | Cut | 76, 21, 548 | 70, 20, 82 | 22, 20, 36 |
| Control bytes a second, on the mean link | Walkers | 2,982, 2,877, 2,923 | 2,980, 2,939, 2,948 | 2,933, 2,934, 2,928 |
| | Storm | 2,646, 2,613, 2,481 | 2,747, 2,582, 2,488 | 2,573, 2,566, 2,417 |
| Control's share of the busiest link, % | Storm | 8.4, 10.1, 7.9 | **5.4, 6.2, 6.0** | 5.6, 6.2, 5.2 |
| | Cut | 12.1, 9.0, 10.4 | **5.6, 4.9, 5.1** | 4.8, 4.6, 4.9 |

A call's gap includes 30 ms off the air and 20 ms between packets. A third of the trams' samples of hops are of the slow connection, which keeps its exit in either design.

**Memory** is worked out, since the simulator cannot measure it. A home fits in bits taken from a location's age, or else takes 240 kB at 60,000 phones. A set of flows is 512 bytes:
26 kB at a router with 50 phones, and 1.3 MB at a border with 2,500.

## What the flows cost

- The home is far less code, and is quieter in a storm, when routers ask every border for the flows of each phone that has lost its router.
- Gaps are no shorter than with a home, and in faults they are longer than without NAT.
- **A wrong guess:** that flows would always give short paths. On a fast tram the lab's probes open about two UDP ports a second, which can fill a set. New flows then share the overflow's exit, so the rider has a home after all.

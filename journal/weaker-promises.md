# Where the manual promised less than it should

The aim was four promises: leases are saved and known in 5 s, a roaming phone is reached in 2 s, conflicts are settled in 10 s, and a small fragment revokes nothing.
A tester (a model) listed 54 places in which 0.5.0's manual promised less, and 19 in which it disagreed with itself. A second reader (a model), who wrote none of them, judged each by reading, but for the two that are marked as run.

## The weaker promises

*Bug* means that the README lists it. The two histories of *unavoidable* ones are with [the allowances](independent-check.md#the-allowances-that-stay) and [the limits](limits-of-leases.md), if they are not here.
Thirteen are no faults of the router: eight take nothing from the aim, and five are only how the lab measures.

| Id | What the manual allowed | Verdict | Why |
|---|---|---|---|
| W1 | A start has 5 s, and 1 s for each 4,000 leases. | Bug, newly listed | The table takes that long to cross a link, but one phone's lease could be fetched first. Run: 4.5 s with 30,000 leases. |
| W2 | A merge has 10 s, and more beyond 80,000 leases. | Takes nothing | The aim gives a merge 10 s, for 60,000 phones. |
| W3 | A fault on the path starts a deadline again. | Unavoidable | Until it has been silent for a while, a link that has failed looks like one that has not. |
| W4 | A slow link extends every deadline. | The lab's measure | On that link it is physics. That it loosens the whole run is the lab's doing. |
| W5 | After a merge, a renewal may be later than 10 s. | Takes nothing | The lease must be known, and never lapse. |
| W6 | A lease's last seconds are not checked. | The lab's measure | A claim outlasts its lease by 2 s. |
| W7 | An outage needs five lost probes. | The lab's measure | |
| W8 | A claim from a disk lasts again. | Fixed where a clock can date it | Unavoidable elsewhere |
| W9 | A DISCOVER gets another address. | Unavoidable | |
| W10 | No answer while another's DISCOVER is open | Unavoidable | |
| W11 | No answer while the steward is silent | Unavoidable | |
| W12 | Two ACKs as a steward changes | Unavoidable | The duplicate is detected. |
| W13 | A second grant if news is minutes late, or the owner is away | Unavoidable | So is this one. |
| W14 | A phone with an unknown lease loses packets to another station. | Unavoidable | |
| W15 | A duplicate is not reported after a DISCOVER. | Unavoidable | |
| W16 | A small fragment refuses a firm lease. | In part fixed | A bug if the phone came back with no frame, and otherwise unavoidable |
| W17 | The loser of two firm leases is thrown off in a small fragment. | Unavoidable | Two of the four promises clash. |
| W18 | A tentative loser is refused there. | Unavoidable | The same clash |
| W19 | A restarting daemon counts toward ten. | The lab's measure | |
| W20 | A silent phone gets nothing if its lease is unknown, or it was still listed. | Bug | It could be made to speak, and its return shows by a layer 2 update. |
| W21 | The same after a restart | Bug | The same |
| W22 | A sleeper in doubt is thrown off. | Unavoidable | A bug where an entry is cleared as its phone returns |
| W23 | Clones have no promise. | Unavoidable | |
| W24 | A router with another pool serves nobody else's phones. | Takes nothing | It is another district. |
| W25 | A router whose disk fails answers nothing. | Bug, newly listed | Two neighbours could save the lease. Run: a resident's lease ran out. |
| W26 | Without hostapd, a loser is told late, and a sleeper in doubt waits. | Bug | The second is unavoidable: nothing else can reach a sleeper. |
| W27 | An absent loser is told when it returns. | Unavoidable | No frame reaches it. |
| W29 | A restarting router follows no roam. | Bug, newly listed | As W1 |
| W31 | Plain routes can loop briefly. | Takes nothing | They must end in 1 s. |
| W32 | A host route is a location and a route to its router. | Takes nothing | The host announces it, and Babel's rule keeps it from looping. |
| W33 | Addresses in doubt are dropped after a failure. | Takes nothing | The 2 s still apply. |
| W34 | Leases do not cross a stock Babel router. | Takes nothing | The aim has no such routers. The slow roam across one is a bug. |
| W43 | Large runs are sampled. | The lab's measure | |
| W44 | A connection is lost with its border's power, or after 30 s. | Unavoidable | Its public address is that border's. One that will return looks like one that will not. |
| W45 | A quiet UDP flow moves across a split. | Fixed for calls from before the cut | Unavoidable for later ones. A bug for a flow that was used for under a second. |
| W46 | It moves if its router is dead and its border is paused. | Fixed for calls | The same bug remains. |
| W47 | A stream at a roam waits 35 s. | Bug | |
| W48 | A connection hangs for over 40 s. | Unavoidable | The phone may have been at its border. A provider that is dead looks like one that ignores pings. |
| W49 | Firm leases in a fragment that is small | Fixed for nine routers | Unavoidable for a cut just after the last vote |
| W50 | A side's pool is full when its arcs are. | Bug | The absent owner may be lending, but phones need not wait for minutes. |
| W51 | A named address is only tentative. | Unavoidable while its owner is away | A bug after its return |
| W52 | A lone router's lease goes with its disk. | Unavoidable | |
| W53 | A side forgets its last leases in a power cut. | In part fixed | A bug beyond the time of one sync |
| W54 | A DECLINE undoes a renewal. | Fixed | |
| W55 | A lease wins for 2 s after its end. | Unavoidable | |
| W56 | A prefix outlasts its lease. | Fixed where a clock can date it | Unavoidable elsewhere |
| W57 | Both sides grant one address. | Unavoidable | |
| W58 | An idle phone gets a second lease. | Unavoidable | |
| W59 | A rival gets a firm lease's packets at a merge. | Bug | |
| W60 | Both phones are renumbered. | In part fixed | A bug if the winner sleeps, and now and then if it is awake |
| W61 | A phone that keeps declining is not served. | Unavoidable | One that meets four squatters looks like one that would empty the pool. |
| W62 | Location conflicts have no deadline. | Fixed | The audit has always required 10 s, and the manual now says so. |
| W63 | A phone in a conflict has 10 s, and a loser 1 s and 3 s more. | Takes nothing | The aim's 10 s are for finding the conflict. |
| W64 | A paused router, or one behind a one-way link, is in no fragment. | Unavoidable | It looks like a dead one. |

## The disagreements

| Subject | What is true |
|---|---|
| Double grants | The promise now names its exceptions. |
| Moved connections; equal shares; half the flash | 0.5.0's changelog overstated these, and is corrected. |
| The 40 s | They need the default checks of the uplink. |
| IP options | Detours use them in any district. |
| Loops | One of 61 ms was seen with no fault, and is a known issue. The default route had no part in [the loop](bugs/loop-between-runs.md) that was put down to it. |
| The winner | A running claim beats a recalled one, before the later grant does. |
| A start | A first start may wait longer. |
| `routers` | 4.5 s, and up to 14 s in a city |
| `mac_algorithm` | It reloads, but routers that differ are apart. |
| Lifted bans | They are remembered within a bound. |
| Low ports | The packaged service must be given the capability. |
| Exit statuses; the lab's man page | The man pages lacked some. |
| Neighbours | 64 on one interface |
| Linux | The daemon needs 5.15, and the tests' lossy links 6.6. |
| A download's stall | The target is 120 ms. |
| batman-adv | The ratio is of the worst roams. |

Of five statements that the design's review found untrue, three had gone with their bugs. "About 80 open connections" is now true. The one on listing tracked connections is corrected [where it stood](browsing-phones.md).

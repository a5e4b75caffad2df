# The kernel's routing lock

## The problem

Every smaller run passed, and then the first run of 1,200 real daemons with the new queues never finished its warm-up: 53,000 of 60,000 residents were served. Reading
`/proc/PID/wchan` showed 105 of 200 daemons asleep in `rtnetlink_rcv_msg`. Routes, neighbours and queues all change under one lock, RTNL, which every
namespace shares. A daemon that waits for it answers no probe. Its neighbours now give it up within a quarter of a second, their default routes move, and that takes the lock again.

It is not only the lab's trouble. On a real router a Wi-Fi driver can hold that lock while it talks to its firmware.

## What was tried

`rush --seed 901`, one run each. The first two shared the machine with other work, so their figures show only the kind of failure.

| Daemon | Outcome |
|---|---|
| Sets each link's class whenever its pace moves (e969dc8) | The warm-up does not end |
| Sets it only while packets wait there (ba89f46) | The warm-up ends. Once downloads start, 200 to 500 daemons are waiting for the lock; 4,008 pauses, and 28,743 of 36,709 roams take over 2 s |
| **And waits for the lock on a second thread (b1c8166)** | No daemon's loop is seen waiting. 792 pauses, nearly all while 1,200 start at once; 2 roams over 2 s, and p99 75 ms |

The wrong guess was that fewer requests would be enough. A rush starts 96 downloads at once, and every link that they fill needs a new root queue.

Making the queues only when first needed also had a cost: a link's first burst went unshaped, and two system tests said so. So f2ef619 made them when the neighbour
appears. Its one full-size run (85db57e) was far worse: links came up late, with 3.2 million packets challenged against 0.4, and routers served phones before the district had joined up.
That made 2,175 duplicates, and broke every promise. The likely cause is that neighbours' MAC entries waited behind 1,200 root queues; the run also started twice as fast, so that is not proved.
The queues are made when first needed again (2cea223). That run started nearly as fast, held every promise, and gave a p99 of 49 ms. The two tests fill the link first. A router now [waits for such links](first-start.md).

The loop still waits up to 10 ms for the thread, so that a route is normally in the kernel before it is announced. Past that, a default route can lag what the router has
said. The netlink back end has phones' routes in the kernel, so it keeps waiting, which `test_the_event_loop_leaves_changes_of_route_to_a_thread` expects. A pace is simply not sent while the thread is behind, which needs no queue and no rate limit.

## Proved: it is the number of requests

The root queue is now made when the daemon takes up its interface, which costs one request for each router. Making a neighbour's classes at its first pace (45d205f)
then looked cheap, since a class needs no pause of the device. It was not. That is five requests for each of 7,200 neighbours, while 1,200 daemons are still starting.

| Full-size cold starts on a quiet machine | Outcome |
|---|---|
| Classes at the first pace (3918294), four runs | The district had not joined up when phones came. `lease_saved` broke 2,400 to 3,400 times, and the warm-up took two minutes. |
| Classes when packets first wait (cf1c699), four runs | Every promise held. |

So a link's first burst still passes unshaped, and the tests that need the queues fill the link first. A set of classes shared by all neighbours that
have none would cost three requests a router; it was not built.

Even in the good starts, up to 1,025 of the 1,200 daemons are asleep in the kernel at once, and the start takes 35 s. Each change of route took one of the thread's 64
places, and a daemon that ran out of them stopped. Changes now gather while the thread is behind (79d70a4). The starts with and without that looked alike, with about
40 daemons at most waiting on their own thread, so only its unit test shows a gain.

The lock was also suspected of the lost probes and the slow roams in `rush`. It was [innocent](pacing.md#a-bulk-lane-that-hardly-moves).

## A second cause, found in the same profile

During the collapse a third of all CPU time was in one `erase_if`. When a route to a router returned, `HostRoutes` looked through every address that it was holding back, for all
routers. After a large cut that is tens of thousands of addresses, for each of hundreds of routers. The simulator's daemons take no time, so it never showed there. The addresses are now indexed by router.
Both changes are in b1c8166, so the last row does not say how much each gave.

## The root queue

Making the queues only when first needed had a second cost, found later. The short audit lost one to three probes, at one instant, on one healthy link, in 9 of 28 runs. It was mostly just after a
router had died, and its traffic had moved to a link that had never had to queue. The first guess was a false alarm on a lossy link, but no log showed one, and both directions lost together.
The kernel stops an interface's queues while it changes the root, for a grace period, and drops what is sent meanwhile.

The root is now made when the daemon takes up the interface (cd33351), and only the classes wait until they are needed. That is one request for each interface, where f2ef619 made four for each neighbour. The next 84 runs lost no probe in that way.

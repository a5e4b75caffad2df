# K23: neighbours that restart together take over before their routes are back

**Found by** the audit, which lost one packet in a restart, and by reading. That packet was not traced.

**How it showed.** In the simulator, two neighbours whose daemons started 0.8 s apart left a phone without packets for 810 ms.

**Cause.** A restarting router advertises no routes, so the first to take over has none through the other.

**Fix, in part.** Two that find each other restarting both wait until 1.5 s after they met. The same run then loses 10 ms. Waiting for the routes themselves would not do, since each waits for the other's.

**Cost.** Such a restart takes up to 3.5 s instead of 1.5 s.

**Test.** The scenario `neighbours-restart-together`.

**Tried, and undone.** A restarting router waited up to 10 s for every neighbour that its restart file names. In the simulator, starts 3 s apart then cost a phone 10 ms in place of 3 s.
But a neighbour that has lost power looks the same. Beside one, a plain restart took 10.5 s, and a phone that walked in meanwhile had no packets for 8.5 s, which breaks `roam_reached`.

**Weighed for a long catch-up, and not built.** A longer trail at the restarting router's neighbours would not outlast a long catch-up, since the routers behind them end theirs after five minutes.

## Inherited trails (K69)

A daemon that took over while another was absent had no route through it or to it, and no location for the phones there. A model reproduced that, and fixed it.

**Fix.** The restart file now also has each link's neighbour and MAC address, each route's link, and each address's anchor. At the take-over, a route that the new daemon lacks becomes a trail along the old link.
The distances stand, so that is as free of loops as a route that the old daemon had lost. Only the addresses that the old daemon sent there follow it, with or without a location.
The old neighbours count as having fallen silent at the start, so the usual rules end such a trail. Links keep their numbers and MAC addresses from the start, which detours need too.
The wait of 1.5 s stays, for a file of 0.5.0. That release reads the longer file as before.

**What failed on the way.**

- Reading the old kernel's maps would take `CAP_SYS_ADMIN`.
- The second daemon to start passed on the first one's new locations before any route, and the router beyond dropped those phones for 1.1 s. The hold of N51 now also covers a run whose forerunner has a trail.
- A route that was learnt and lost again within the restart was not inherited, and its phones lost 3 s. The first guess, that their locations were too recent, was not the cause.
- The fix for that gave live routes a trail too, so their held addresses were let through. The updates tester (a model) found it by reading. `Restarts.ARouteThatIsBackInheritsNoTrail` tests it.

**Cost.** 45 kB of RAM and two bytes for each address of the pool, which is 0.5 MB for a /14, and twice that during a restart. Packets for a neighbour that died during the restart take the air for 10 s.
A phone whose location is from over a second after the start does not follow an inherited trail, since it may have been elsewhere meanwhile.

**Tests.** `test_a_restart_loses_nothing_when_a_neighbours_daemon_is_away`, for each pair of three routers, `restart-beside-an-absent-daemon`, and `ALinkKeepsItsNumberThroughARestart`.

**Still open: a link that fails meanwhile.** In a simulated ring of six, a link was cut while the router opposite restarted. A call across it lost:

| The restart began | Never | 4 or 2.5 s before | 1.5 s before | 0.8 s | 0.3 s | 0.05 s before, or just after |
|---|---|---|---|---|---|---|
| Lost, ms | 55 | 130 | 615 | 1,310 | 1,625 | 55 to 60 |

By reading, a detour ends 300 ms after its link is down, and the new daemon offers no route until it has caught up. In the last column the old daemon was still running.
`link-fails-while-the-way-round-restarts` is expected to fail, and does on 20 seeds of 20. No fix was tried.

## An old location that comes after the take-over

**Found by** the record's tester (a model), on four real daemons in a line. Three restarts overlapped, and a phone that stood still lost 3.5 s.

**Cause.** A daemon took over with an inherited trail, and without that phone's location. When a neighbour brought it, it was taken for news that the trail's next hop might lack, and the address was dropped.

**Fix.** It is judged as it would have been at the take-over: one from before the start, for the same router, follows the trail. Its version now dates it, since it is learnt late.

**Cost.** A version is that of a sighting, and may be older than its publication. By reading, a phone that left and came back unseen during the restarts could have its packets loop until the next hop has caught up.

**Test.** `old-location-comes-after-a-trail-is-inherited` lost 3.5 s on 20 seeds of 20, and now loses nothing.

**Not traced.** With two daemons, the tester once saw a router drop a phone for 2.2 s, which seemed to have renewed while a daemon was away.

## Open: a renewal, or a slow catch-up

**Found by** the record's tester (a model), on four real daemons, of which two neighbours restarted with an overlap. Both cases still show after the fix above, and no other was tried.

- A phone at the second router renewed while the first was away, and lost 5.5 s. 0.5.0 loses 7. By reading, the renewal repeats the location, and a router that has only a trail takes that for a move (`phone-asks-between-overlapping-restarts`).
- Links took 0.15 s as the first caught up, and the phone lost 7 s. The tester's guess was that a location learnt late seemed new, but dating it by its version did not help. The simulator does not show it, so it has no test. A scenario that seemed to did so on one seed of ten, and its control lost as much.

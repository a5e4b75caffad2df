# N51: a graceful restart loses packets, in five ways

**Found by** the routing and stress testers (models), on real daemons.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A phone whose ARP check fell in an 8 s restart dropped 3 s of its own packets. | Only the daemon answered ARP and neighbour discovery. | Once a frame has waited 0.6 s for the daemon, `access_in` answers. This serves a paused daemon too. | A phone stays content with a router whose daemon never returns. During the catch-up it gets two answers. |
| A phone that renewed or roamed beyond the router lost 1.4 s, from the new daemon's start. | That daemon passed locations on before any route, and a location at a router with only a trail drops the host. | Such locations are not taken from a restarting neighbour until its routes have come. | A dead router's last locations may come 1 s after the take-over. |
| Half of a 10 Mbit/s flow was dropped for 1 s after the take-over. | Both ends began again from `link_kbps`. | The pace is kept in the restart file, and by the neighbour. The shaper's inherited classes are set at once (found by reading, and with no test of its own). | 16 bytes written to RAM at each change of pace. The file's old layout is still read. |
| 30% of a phone's packets were lost while the daemon was away. | The route was repaired onto a poor idle link to the same daemon, which noticed the silence last, and so kept the trail. | A lossy direct link takes a route only once the router has been heard on it. The same holds for a default route and its border. | One round trip more for such a repair. |
| With 600,000 leases, a border's restart cut off the internet after 60 s. | The default route's trail was shorter than the catch-up. | It lasts five minutes, as the others do, and its feasibility distance ten. | Packets for a lost border travel toward it for longer. |

**Tests.** In `test_graceful_restart.py`: `test_a_restart_loses_nothing_while_a_phone_checks_its_neighbours`, `test_a_restart_loses_nothing_when_a_phone_roams_beyond_the_router` and
`test_a_link_stays_as_fast_as_it_was_found_to_be`. The two `Trails` unit tests.

**Not taken.** Keeping a host route whose new location names the same router: the trail's next hop may hold a version in between, which points back. Having a restarting router offer no locations:
a neighbour that starts behind it would call itself caught up without them. A first test, in which the phone named its address again, passed without the fix, and was replaced by the roam.

**Still so.** A catch-up of over five minutes outlasts every trail. By reading, a repair can still leave a trail over a poor link that is not the last hop.

**Expected to fail.** `ExpectedToFail.ATrailOutlastsACatchUpOfSixMinutes`, and `ATrailKeepsOffAPoorLinkThatIsNotItsLastHop`, which shows on 20 of 20 seeds what had only been read.

**Tried, and undone.** A route that had moved to a poor link, and was lost within 2 s with its distance unchanged, left its trail on the link before. That test still failed on 20 of 20 seeds, which was not traced.

**The longer feasibility distance shut out a stock uplink.** The tester of the client fixes (a model) rebooted babeld with a seqno 20,000 behind. Its default route was refused for 599 s, against 177 s in 0.3.0.
Only the borders' common origin leaves a trail, so only it now gets ten minutes, and other origins 180 s again. The test is `Stock.ItsDefaultRouteIsTakenWithinThreeMinutesOfARebootThatSetsItsSeqnoBack`.

**Open: the kernel does not answer a stray source.** The same tester found that a phone which leaks packets from another interface's address, and whose ARP cache is empty in a restart, loses its own packets:
31 of 120 in the worst case, and 62 in 0.3.0. Linux asks from the stray's address, and the kernel's stand-in answers only a holder's. It has no table by MAC address with which to make the daemon's exception.
`test_a_phone_that_asks_from_a_stray_source_finds_the_gateway_in_a_restart` is expected to fail.

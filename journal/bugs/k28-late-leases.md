# K28: leases are known late behind a lossy or thin link (in part open)

**Found by** the lab, on a community's map and in long splits. A model that wrote tests for it found the worse case.

**How it showed.** Two routers, with 3,000 tentative phones at one, were apart for 55 s. Over 300 kbit/s their tables agreed after 19 s or more. Over 200 kbit/s they never did, and about 1,000 leases
ran out at the other router. With `link_kbps = 64` and no split, no location was ever sent. 0.3.0 does the same.

**Causes.**

- Routed messages had no budget, and batches waited for what was left. At the merge, requests for a witness filled the link. The other router had no route back until a batch came, so it never answered, and they were repeated without end.
- Routed messages took up to 70 frames a second, and the pacer's echoes 20, whatever the link's rate. At 200 kbit/s the former's headers alone are a third of the link.
- Each batch began with grants, so locations never had a turn while grants filled it.

**Fix.** Routed messages take half a link at most. Their frames and the echoes are spaced so that the headers of each take 5%, and the timeout allows for that. A kind of record that fills a batch goes last in the next.
Tables now agree in 6.6 to 9.7 s over 300 kbit/s (18 seeds), and in 13 to 18 s over 200 with no promise broken (12 seeds).

**Cost.** Routed messages past half of `link_kbps` are dropped and repeated, even on a link that is really faster. Below 1,300 kbit/s they wait longer for a frame when there are many.
A link of 64 kbit/s cannot carry the renewals of 3,000 tentative phones. They used to get their ACKs and no packets; now some get no ACK.
The tester of the routing fixes (a model) measured the wait on real daemons, with four new phones a second on a line of 12. The median time to a lease rose from 0.13 s in 0.3.0 to 0.64 s at 300 kbit/s,
and from 0.42 to 2.5 s at 128. With `link_kbps = 128` on fast links, the median roam rose from 1.7 to 3.0 s. The wait for a lease is [fixed](letters-wait-on-an-idle-link.md).
A later tester (a model) showed that the roam is not: its median is still 2.9 to 3.2 s, against 1.6 s in 0.3.0. The probes of that run exceed `link_kbps`, and both releases break the 2 s. That was [the echoes' spacing](pace-rises-slowly.md).

**Tests.** `catch-up-over-a-thin-link`, `merge-over-a-thin-link` and `Flood.ALocationCrossesALinkThatClaimsFill`.

**What failed.** Spacing the frames alone changed nothing. With a burst of half a second for routed messages, most merges over 300 kbit/s still took over 10 s. Keeping them from using up the catch-up's turn changed nothing.

**Still open.** Where 80% of attempts are lost, a lease takes over 5 s on half the seeds, and at 87% on all of 100. `leases-behind-a-very-lossy-link` is expected to fail.

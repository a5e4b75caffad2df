# The journal

Each file has one design decision, with the options that were tried and why one won, or one [bug](#bugs). Its figures are from the
commits that it names. The [manual](../README.md#documentation) describes the present.

| Subject | Files |
|---|---|
| Leases | [One rule for who owns an address](one-ownership-rule.md); [Claims, firm leases and conflicts](leases-and-conflicts.md); [Choosing addresses](addresses.md); [One lease for both address families](ipv6-leases.md); [The lease file](store.md); [Finding entries after damage](store-framing.md); [A claim from a disk is a record of its own](claims-from-disks.md); [A RELEASE ends no claim](releases.md); [What no router can know about a lease](limits-of-leases.md); [An arrival with no page of its own](spare-copies.md); [Conflicts go first in a large merge](conflicts-first.md); [The exact rules on the phones' side](access-rules.md); [Ask the winner's router before any refusal](challenges.md); [Renewing on one disk](one-disk.md) |
| Roaming | [Ordered host routes, and express handover](host-routes.md); [Hard handovers, and trails](trails.md); [A roam that loses nothing](replay.md); [Sleeping phones](sleeping-phones.md); [Which address a phone uses](which-address.md); [Ask a silent phone, in place of dating it](silent-phones.md); [A location names its phone, and a rival's is held back](locations-name-their-phone.md); [An exit for each flow](flows.md); [A home for each phone, or an exit for each flow](home-or-flow.md); [Keeping short roams local](local-roams.md); [Flows without a sure exit](flows-without-a-sure-exit.md); [The border speaks first](border-speaks-first.md); [802.11k neighbours](neighbour-reports.md); [Resets after two faults](resets-after-two-faults.md); [The slowest roams in a storm](slowest-roams.md); [What a flooded location costs](flood-cost.md); [Returns, rivals and strangers](returns-rivals-and-strangers.md); [Browsing phones filled their sets](browsing-phones.md); [A roam deauthenticates nobody](roams-deauthenticate-nobody.md); [Exits that need no daemon](exits-without-daemons.md); [The second that WPA3 makes a returning phone wait](comeback.md); [Stamps and heirs](stamps-and-heirs.md); [A border claims only what it has, and is what it says](a-borders-word.md) |
| The table | [When to send a batch](batch-timing.md); [Multicast or unicast for batches](multicast-flooding.md); [Finding and moving the difference](catch-up.md); [A first start, with links that come up late](first-start.md); [The table's memory, and the time spent waiting for it](table-memory.md); [Every bound, read against a city](bounds-of-a-city.md); [A city's memory](a-citys-memory.md); [What a far roam costs once packets are stamped](far-roams.md); [When a merge is over](when-a-merge-is-over.md) |
| Links and routes | [Why Babel is written here](babel-in-the-core.md); [Link cost](link-cost.md); [Failure detection against false alarms](failure-detection.md); [Repairing routes without seqno requests](local-repair.md); [What the slowest reroutes are made of](slowest-reroutes.md); [A default route that cannot loop](default-route.md); [A channel that never recovered](crowded-channel.md); [A ferry on one channel](probes-on-shared-air.md); [When phones fill a link](pacing.md); [Restarting without a gap](graceful-restart.md); [Letting releases mix](mixing-releases.md); [One wrapping, and its MTU](wrapping.md); [The list of borders, in place of an election](list-of-borders.md); [One border with 255 tunnels](many-tunnels.md); [What a crowd gets, what it could get, and where the next uplink goes](crowd-capacity.md); [Showing where the bandwidth runs out](link-load.md); [A network behind only some borders](networks-of-one-border.md); [Sharing a link by phone](sharing-by-phone.md); [Slowing downloads without loss](slowing-without-loss.md); [Choosing borders by load](borders-by-load.md); [Detours, and one entry for many routes](detours.md); [Late daemons in a storm](late-daemons-in-a-storm.md); [What fills the busiest link in a storm](control-in-a-storm.md); [One search and one retraction for each failure](one-repair.md); [Kernels answer for their daemons](keepalives.md) |
| On Linux | [Netlink against BPF](forwarding-back-ends.md); [The kernel's routing lock](the-routing-lock.md); [The event loop: wake-ups are the cost](event-loop.md); [The daemon's fixed memory](daemon-size.md); [What Linux's Wi-Fi stack showed](real-radios.md); [Rate limits on the public side](access-guards.md); [Keeping phones off a router's own networks](confining-phones.md); [Running a district from one desk](operator.md); [Switches that are off by default](switches.md); [Forwarding in BPF, from end to end](forwarding-in-bpf.md); [The border owns its firewall](border-firewall.md); [Checking an uplink by a phone's path](checks-by-a-phones-path.md); [How a lamppost reaches the internet itself](outbound-addresses.md); [Keeping the stations of one radio apart](station-isolation.md); [Access interfaces as routers' own tools make them](access-bridges.md); [Switch to copies, keep keys out of it, and restore by command](hold-stage-restore.md); [`history` lists what was heard](history-lists-what-was-heard.md); [A firewall that outlasts `flush ruleset`](firewall-and-flush.md); [One kind of record for bans, orders and admissions](records.md); [Confining a phone until it accepts the terms](portal.md); [One command updates the district](updates.md); [Shutting out a stolen lamppost](stolen-lamppost.md); [Packages for OpenWrt](openwrt-packages.md); [A PPP link's old translations](bugs/ppp-keeps-old-translations.md); [A slow start looked like a lost lease](bugs/slow-start-looked-like-a-lost-lease.md); [Updates and revocation, tried by someone who did not write them](deployment-trial.md); [A quiet router sleeps from Hello to Hello](quiet-router.md); [The busiest router's memory](busiest-routers-memory.md); [What a small router pays before any phone comes](empty-buckets.md); [The control socket's requests](control-requests.md); [A district set up from the manual alone](trial-of-the-manual.md); [Phones are kept apart, and their resolver must be named](defaults-for-phones.md); [An old key opens no link, and says nothing](old-key-says-nothing.md); [Settings for phones travel apart from the program](settings-apart-from-the-program.md); [Undoing a thief's admissions, and dating orders through blackouts](undoing-a-thief.md); [The way from 0.5.1](way-from-0.5.1.md); [Measuring roams outside the lab](daily-report.md); [Finding what is wrong at a lamppost](last-hop.md); [Sharing an uplink by phone](sharing-an-uplink.md); [The cost of a turn](cost-of-a-turn.md); [What wakes a router in the ferry](wake-ups-in-the-ferry.md); [Lateness in the timers](lateness-in-the-timers.md); [Commands on a full table](long-lists.md); [Changing one setting](single-settings.md); [Answering an abuse report](port-blocks.md) |
| The lab and the tests | [The simulator: exact at any thread count](simulator.md); [Running 1,200 daemons on one machine](procs-engine.md); [One run on several machines](several-machines.md); [A lab with full links, shared air and slow processors](loaded-lab.md); [How the lab decides that a promise held](promise-checks.md); [Checks that do not follow the router](strict-checks.md); [Cases and tests that were replaced](replaced-cases.md); [The explorer: stories, not single faults](explorer.md); [An independent check of the promises](independent-check.md); [The code against its specifications, and the lab against its own](specifications.md); [Fuzzing through a whole router](fuzzing.md); [Real networks in tests that leave nothing behind](test-rig.md); [A report that stays quick at 1,200 routers](html-report.md); [NAT in the lab](nat-in-the-lab.md); [Tests that are quick, and do not fail by chance](quick-and-steady-tests.md); [A record of real daemons after the redesign of leases and roaming](record-of-0.5.md); [Breaking the packet's path](breaking-the-packets-path.md); [Breaking the operator's tools](breaking-the-operators-tools.md); [The first full-size run with NAT](exits-at-full-size.md); [Connections that hung, with several borders](bugs/connections-that-hung.md); [A far border, and a border's old run](bugs/far-border-and-old-run.md); [A budget for the lab's probes](probe-budget.md); [Cities in the lab](cities.md); [System tests that failed by chance](bugs/system-tests-that-failed-by-chance.md); [Keeping the lab punctual on a full machine](punctual-lab.md); [A city of real daemons on many machines](city-on-many-machines.md); [The last check of 0.5](last-check-of-0.5.md); [The simulator runs the real BPF programs](forwarding-written-once.md); [A record of real daemons with the new exits](record-of-0.6.md); [A cheaper lab, and where its time goes](cheaper-lab.md); [A budget that is counted](counted-budget.md); [A record of real daemons during the work on storms](record-of-the-storm-work.md); [The last check of 0.6](last-check-of-0.6.md); [Failures that were not traced](untraced.md) |
| Past figures | [The baseline](baseline.md); [Tuning babeld and BIRD](peers.md); [The figures of 0.2.0](figures-0.2.0.md); [What the new rules and the BPF path cost at full size](figures-after-the-bugs.md); [Beside babeld, BIRD and the baseline, before 0.5](peers-before-0.5.md); [Measuring batman-adv](batman-adv.md); [The figures of 0.3.0 and 0.4.0](figures-0.3.0-and-0.4.0.md); [The figures of 0.5.0](figures-0.5.0.md); [The figures of 0.6.0](figures-0.6.0.md); [Where the time goes](where-the-time-goes.md); [What a storm does after its cut](storm-after-its-cut.md) |

## Bugs

Each says who found it, how it showed, its cause, the fix and its cost, and its test. An id that begins with K was known when 0.3.0 was released, and one with N was
found later. Those that are still open are among the [known issues](../README.md#known-issues).

- [N1: a late RELEASE ended the phone's next lease](bugs/n1-late-release.md)
- [N2: a running firm lease was ended, because stamps were taken for time](bugs/n2-stamps-taken-for-time.md)
- [N3: failed saves leaked loans, until healthy routers stopped lending](bugs/n3-leaked-loans.md)
- [N4: a hung disk showed as healthy, and cost phones elsewhere their leases](bugs/n4-hung-disk.md)
- [N5 and K7: a firm lease in a fragment of two](bugs/n5-stale-confirmation.md)
- [N6: a small fragment refused a firm lease, because IPv6 had asked first](bugs/n6-nak-after-ipv6.md)
- [N7: a side that lost power in a split forgot the phones that stood in it](bugs/n7-side-forgets-its-phones.md)
- [N8: a tentative lease was promoted in the middle of a merge, and beat the firm one](bugs/n8-promoted-in-a-merge.md)
- [N9: 64 releases locked a phone out](bugs/n9-locked-out-by-releases.md)
- [N10: a router that was added during a split handed out an absent router's addresses](bugs/n10-router-added-in-a-split.md)
- [N11: growing the pool while a part was cut off made duplicates](bugs/n11-grown-pool.md)
- [N12: after one slow write, an ACK waited 30 s](bugs/n12-one-slow-write.md)
- [N13: an empty pool was reported full after a power cut](bugs/n13-released-addresses-rest-again.md)
- [N14: renewals were dropped in silence at the lease file's bound](bugs/n14-lease-file-bound.md)
- [N15: a crowd at a nearly full pool stalls its router](bugs/n15-crowd-at-a-full-pool.md)
- [N16: packets looped for as long as a lease lasted](bugs/n16-lasting-loop.md)
- [N17: a router that was catching up stayed unready for ten minutes](bugs/n17-retired-id.md)
- [N18: after 49.7 days of uptime, contests went wrong for good](bugs/n18-fifty-days.md)
- [N19: two routers with one id fought over a phone without end](bugs/n19-two-routers-one-id.md)
- [N20: copied disks shared an id, and an id changed for nothing](bugs/n20-lasting-id.md)
- [N21: a border spins for ever on its own old standing](bugs/n21-border-spins.md)
- [N22: the kernel's routes and settings drifted from the daemon's](bugs/n22-kernel-drift.md)
- [A stalled disk or an unread log stopped the router](bugs/n23-loop-waits-for-files.md)
- [N24: bad links kept a router from finishing its start](bugs/n24-bad-links-hold-up-a-start.md)
- [N25: one radio that could not send silenced the others](bugs/n25-stuck-radio.md)
- [N26: dead routers' ids were never forgotten](bugs/n26-dead-ids.md)
- [N27: links that reused a link-local address never came up](bugs/n27-reused-link-local.md)
- [N28: an uplink's tunnel was routed into itself](bugs/n28-tunnel-routed-into-itself.md)
- [With no descriptor left, the daemon spun](bugs/n29-no-descriptors.md)
- [N30: phones reached private hosts on a border's mesh cable](bugs/n30-subnet-on-a-mesh-cable.md)
- [N31: phones reached a router's closed ports through a subnet on its loopback](bugs/n31-subnet-on-the-loopback.md)
- [N32: a router served phones with no guards](bugs/n32-served-with-no-guard.md)
- [N33: made-up MAC addresses kept listed phones waiting](bugs/n33-listed-stations-first.md)
- [N34: a border with no way out says `working`](bugs/n34-border-without-a-way-out.md)
- [N35: a border that returns resets connections, though it then stands by](bugs/n35-returning-border.md)
- [N36: a blink of carrier, or a restart, closes the uplink for seconds](bugs/n36-uplink-closed-after-a-blink.md)
- [N37: allowed traffic was dropped](bugs/n37-allowed-traffic-dropped.md)
- [An earlier unban undid a confirmed ban](bugs/n38-earlier-unban.md)
- [A confirmed ban was on no disk](bugs/n39-ban-on-no-disk.md)
- [A lifted ban returned from an old disk](bugs/n40-lifted-ban-returns.md)
- [`history` named the wrong phone, or nobody, or was erased](bugs/n41-history.md)
- [N42: a staged router never follows a switch](bugs/n42-staged-router-never-follows.md)
- [N43: `switch` splits the district with no `--force`](bugs/n43-switch-splits.md)
- [N44: a hold or a stage leaves a router that cannot start, or loses every lease](bugs/n44-hold-strands-a-router.md)
- [`trace` said "delivers" where packets were dropped](bugs/n45-trace-delivers.md)
- [A dead router was on no list](bugs/n46-dead-router-unlisted.md)
- [Smaller wrong answers](bugs/n47-small-wrong-answers.md)
- [N48: a sleeper's packets went for minutes to the router that it had left](bugs/n48-sleeper-in-a-restart.md)
- [N49: an IPv6-only phone that slept past its lease never got another](bugs/n49-ipv6-sleeper.md)
- [N50: an IPv6-only loser that missed one frame was not told for a minute](bugs/n50-loser-told-once.md)
- [N51: a graceful restart loses packets, in five ways](bugs/n51-restart-loses-packets.md)
- [N52: traffic stayed on a bad link, or was not repaired through a stopping router](bugs/n52-traffic-stays-on-a-bad-link.md)
- [N53: a phone that roamed across babeld was never reached](bugs/n53-roam-across-babeld.md)
- [N54: a route was advertised before the kernel had it](bugs/n54-advertised-before-installed.md)
- [N55: a route stayed down for up to 8 s after its path had recovered](bugs/n55-seqno-request-backoff.md)
- [Files that were mounted or restored under a running daemon were cut or overwritten](bugs/n56-late-disk.md)
- [N57: a switch that passed every check leaves every daemon dead](bugs/n57-staged-file-unreadable.md)
- [N58: `switch` splits the district if the staged changes differ](bugs/n58-unlike-changes.md)
- [N59: an interface kept the filter of its old role](bugs/n59-old-role-stays.md)
- [N60: a staged router with a read-only disk restarts for ever at a switch](bugs/n60-read-only-disk-at-a-switch.md)
- [N61: a late disk ends the hold](bugs/n61-late-disk-ends-the-hold.md)
- [One dead radio of two rang no alert](bugs/n62-dead-radio.md)
- [N63: small faults of a stop, `--check`, `--clean` and the key recipe](bugs/n63-small-operator-faults.md)
- [N64: flows that crossed the standby leave it with no NAT](bugs/n64-no-nat-after-a-takeover.md)
- [N65: a snooping access bridge hid IPv6 solicitations](bugs/n65-snooping-bridge.md)
- [N66: a phone that had turned IPv4 off was never renewed](bugs/n66-ipv6-after-ipv4.md)
- [N67: after a restart beside babeld, the default route was refused for minutes](bugs/n67-babeld-drops-seqno-request.md)
- [N68: a sleeper that had changed band and back lost its packets for up to 30 s](bugs/n68-band-change.md)
- [N69: a crowd with rapid commit paid the router's address limit twice](bugs/n69-crowd-pays-twice.md)
- [N70: with the netlink back end, TCP was clamped only to the phone's present link](bugs/n70-clamp-with-netlink.md)
- [N71: BIRD missed routes on a link with a small MTU](bugs/n71-bird-on-a-narrow-link.md)
- [N72: with no key, babeld in a tidemesh neighbour's place never became a neighbour](bugs/n72-babeld-replaces-tidemesh.md)
- [N73: "fragmentation needed" died on a path of over 64 hops](bugs/n73-errors-ttl.md)
- [N74: ARP was answered from addresses that the documents said never get an answer](bugs/n74-arp-from-a-stray-source.md)
- [N75: a location that one side had freed never came back](bugs/n75-freed-location.md)
- [N76: a merge while routers were freeing a location left a black hole](bugs/n76-half-freed-location.md)
- [N77: a link that lost long frames kept its traffic](bugs/n77-link-loses-long-frames.md)
- [N78: after a restart in a split, the router that a sleeper had left took its route](bugs/n78-restart-in-a-split.md)
- [N79: a released lease came back at a plain restart](bugs/n79-released-lease-returns.md)
- [N80: a hovering phone was held and reported as a clone](bugs/n80-hovering-phone.md)
- [N81: a disk let a tentative renewal replace a firm lease](bugs/n81-firm-lease-saved-as-tentative.md)
- [N82: a second clash of the same two phones was not reported](bugs/n82-second-clash-unreported.md)
- [N83: a daemon that woke from a long pause was deaf to the flood](bugs/n83-deaf-after-a-long-pause.md)
- [`history` was certain that nobody had a leased address](bugs/n84-history-behind-a-bad-link.md)
- [A restore with `cp -r` spoiled the history for the rest of the day](bugs/n85-restore-spoils-history.md)
- [A router that took a new id exited if it listened on a port under 1024](bugs/n86-new-id-on-a-low-port.md)
- [N87: a staged router never follows a switch that changes the key](bugs/n87-missed-change-of-key.md)
- [N88: a border that is restarting at a merge loses to the smaller side](bugs/n88-border-restarts-at-a-merge.md)
- [N89: a border that has stalled takes the traffic back](bugs/n89-stalled-border-takes-back.md)
- [N90: phones reached a public IPv6 network that a border routes by a table of its own](bugs/n90-network-behind-a-rule.md)
- [K1: one fragment granted an address twice, when a link turned slow](bugs/k1-slow-link-taken-for-a-split.md)
- [K3: a dead firm lease came back from a disk, and beat a running one](bugs/k3-dead-lease-from-a-disk.md)
- [K4: packets went to a winner whose lease was over](bugs/k4-winner-lapses.md)
- [K5: a sleeper was thrown off by the router that had heard it last](bugs/k5-clocks-lag.md)
- [K6: a first start over a slow link granted an address twice](bugs/k6-late-link.md)
- [K7: a lease is tentative among ten routers, after a link turns slow (open)](bugs/k7-false-link-down.md)
- [K2, K8 and K21: what a second run showed](bugs/k8-k2-k21-run-again.md)
- [K9: a running lease was refused where another phone had declined its address](bugs/k9-declined-across-a-split.md)
- [K10: two routers acknowledged one named address, just after its owner was back](bugs/k10-two-acks-after-a-cut.md)
- [K11: a small fragment refused a firm lease that it knew only as tentative](bugs/k11-firm-known-as-tentative.md)
- [K12: both phones of a conflict are renumbered](bugs/k12-both-phones-renumbered.md)
- [K13: a loser was not thrown off within 10 s](bugs/k13-hold-off.md)
- [K14: a phone was thrown off on a guess](bugs/k14-thrown-off-on-a-guess.md)
- [K15: a router that a sleeper had left took its route at a merge](bugs/k15-location-before-its-route.md)
- [K16: far clones kept taking the route from each other](bugs/k16-far-clones.md)
- [K18: at a merge, a rival's location takes a firm phone's packets](bugs/k18-rivals-location-at-a-merge.md)
- [K19, in part: a sleeper never got its IPv6 prefix](bugs/k19-prefix-withheld.md)
- [K19, the rest: two waits added up, a silent loser, and a fault of the check](bugs/k19-two-waits-and-a-silent-loser.md)
- [K20: routes looped for 1.4 s](bugs/k20-presumed-routes.md)
- [K22: phones are not reached on a full shared channel (open)](bugs/k22-full-channel.md)
- [K23: neighbours that restart together take over before their routes are back](bugs/k23-neighbours-restart-together.md)
- [K24, in part open: a silent phone has no route](bugs/k24-silent-phone-without-a-route.md)
- [K25: a new phone waits over 10 s for an address (open)](bugs/k25-last-addresses.md)
- [K26: a renewal waited for ever on one distant router](bugs/k26-renewal-waits.md)
- [K27 and K17: a tentative lease was not promoted while its owner was away](bugs/k27-never-promoted.md)
- [K28: leases are known late behind a lossy or thin link (in part open)](bugs/k28-late-leases.md)
- [K29: a list in `Contests` never shrank](bugs/k29-contests-list.md)
- [K30: a forged packet diverted a neighbour's traffic](bugs/k30-forged-mac-address.md)
- [K32: tests that passed only on their own seeds](bugs/k32-tests-that-needed-their-seeds.md)
- [An idle phone with no prefix gets a second lease across a split](bugs/asked-phone-gets-a-second-lease.md)
- [A phone that was asked for its prefix could not reach the router's resolver](bugs/asked-phone-loses-the-resolver.md)
- [The audit's short run was void on a busy machine](bugs/audit-starves-its-phones.md)
- [The audit failed in CI, for two reasons](bugs/audit-beside-busy-stages.md)
- [The audit took an advertised route for a lease](bugs/audit-takes-a-route-for-a-lease.md)
- [After going back to 0.3.0 and forward again, an old backup brought a lifted ban back](bugs/backup-after-going-back.md)
- [A backup from an earlier hold replaced or ended the present one](bugs/backup-of-an-earlier-hold.md)
- [A ban lifted itself at a repeated upgrade](bugs/ban-lifts-itself.md)
- [A router that went back to 0.3.0 alone brought a lifted ban back](bugs/ban-returns-with-one-router.md)
- [Going back to 0.3.0 lost every ban](bugs/bans-lost-going-back.md)
- [A null route for a bogon made a working uplink `down`](bugs/bogon-route-stops-the-uplink.md)
- [A border that rebooted beside babeld was refused for three minutes](bugs/border-reboots-beside-babeld.md)
- [An active border that restarted twice forgot that it was active](bugs/border-restarts-twice.md)
- [One fragment granted an address twice as it met routers that it had never known](bugs/borrowed-from-a-stranger.md)
- [`uplink_check` does not take the phones' route](bugs/check-beside-a-rule.md)
- [The check took a conflict's winner for an intruder](bugs/check-long-exchange-beside-a-rival.md)
- [`--clean` left the gateway's address after a switch that moved `control_socket`](bugs/clean-after-moved-socket.md)
- [`--clean` removed the only copy of confirmed leases, or stopped half way on a hung disk](bugs/clean-forgets-the-state-folder.md)
- [No way back from a change that starts and then keeps crashing](bugs/crashing-change.md)
- [A dead lease came back from a disk or a backup after a blackout or a switch](bugs/dead-lease-from-a-lost-era.md)
- [A dead lease that 0.3.0 had saved took the address from a running firm one](bugs/dead-lease-from-the-last-release.md)
- [A dead router's seat was never forgotten where routers restart daily](bugs/dead-seat-never-forgotten.md)
- [The emulated MIPS router went deaf](bugs/deaf-card-under-qemu.md)
- [A phone could send to another phone's DHCPv6 client](bugs/dhcpv6-client-port-open.md)
- [1,200 daemons on one machine never finished starting](bugs/district-never-starts-on-one-kernel.md)
- [When many downloads began at once, one stalled, or a phone got nothing](bugs/downloads-in-a-rush.md)
- [A new phone was reached late from the far end of a long mesh](bugs/far-new-phone.md)
- [A phone that had released its lease got a firm one in a small fragment](bugs/firm-after-a-release-across-a-split.md)
- [A restart test could lose a datagram by itself](bugs/flush-drops-a-datagram.md)
- [A forced switch can cut off a router that it counts as switching](bugs/forced-switch-and-overlapping-keys.md)
- [After the pool grows, older phones cannot reach its former last address](bugs/former-broadcast-address.md)
- [A lease was not promoted 10 to 12 s after a merge](bugs/former-owner-counts-too-long.md)
- [A freed location was passed on, and routes looped for good](bugs/freed-location-is-passed-on.md)
- [Packets for an address with no lease looped for a minute after two links healed](bugs/freed-locations-cross-on-two-links.md)
- [A renewed claim at generation 0 travelled last at a merge](bugs/generation-zero-travels-last.md)
- [A healed link lost to a very lossy one](bugs/healed-link-is-shunned.md)
- [A held router ignored its new key, or went back to a revoked one](bugs/held-keys.md)
- [`history` believed a wrong clock after the whole district was off](bugs/history-after-a-blackout.md)
- [`history` was certain of the wrong phone](bugs/history-certain-after-a-split.md)
- [`history` was certain of one phone during a split](bugs/history-certain-before-a-merge.md)
- [`history` was hardly ever certain in a large district](bugs/history-never-certain.md)
- [`history` said that nobody had an address which a phone still used](bugs/history-nobody-after-expiry.md)
- [`tidemeshctl history` printed a JSON exception during the upgrade](bugs/history-of-a-held-old-daemon.md)
- [A keeper that started alone on an empty disk was certain that nobody had any address](bugs/history-on-an-empty-disk.md)
- [An INIT-REBOOT that waits for a starting router undoes a later release](bugs/init-reboot-at-a-starting-router.md)
- [The kernel asked for a neighbour's MAC address, which anyone could answer](bugs/kernel-asks-for-a-neighbour.md)
- [Half of the tests on real processes failed together, twice](bugs/labs-starve-each-other.md)
- [A lamppost's slow restart changes the border](bugs/lamppost-restart-changes-the-border.md)
- [The last address stayed on loan for a phone that never got it](bugs/last-address-stays-on-loan.md)
- [Among slowed routers, a new phone's route took 2.4 s to cross the district](bugs/late-location-among-slow-routers.md)
- [An iPhone lost its lease if it renewed at a paused router that did not know it](bugs/late-renewal-of-an-unknown-lease.md)
- [A renewal that was read late brought back a released lease](bugs/late-renewal-undoes-a-release.md)
- [With a low `link_kbps`, a lease took five times as long as in 0.3.0](bugs/letters-wait-on-an-idle-link.md)
- [`routers` forgot a dead router after a late disk, and ignored a failing history](bugs/list-of-routers-and-disks.md)
- [A sleeper that roamed into a restart stayed routed to its old router](bugs/listed-time-is-early.md)
- [Among slow routers, the merge after a 20-minute split takes over 10 s (in part open)](bugs/long-split-among-slow-routers.md)
- [A phone that had stayed for an hour got no packets after every daemon restarted](bugs/long-stay-sleeper-is-retired.md)
- [A loser that came back to a router was not thrown off in time](bugs/loser-returns-after-asking.md)
- [K22: among slow routers, a new phone was reached late from far away (in part open)](bugs/new-phone-among-slow-routers.md)
- [An earlier release ended a later lease at a merge](bugs/old-release-ends-a-later-lease.md)
- [Replies from an open prefix never prove the uplink](bugs/open-prefix-hides-replies.md)
- [With a low `link_kbps` on fast links, roams were slower than in 0.3.0](bugs/pace-rises-slowly.md)
- [A paused daemon stopped hostapd](bugs/paused-daemon-stops-hostapd.md)
- [A silent phone kept a prefix that another fragment had told it](bugs/prefix-from-another-fragment.md)
- [A phone's IPv6 prefix rested on one frame](bugs/prefix-rests-on-one-frame.md)
- [A router stayed ready though the link to its program had moved](bugs/program-link-moved.md)
- [A firm lease was lost to one that was promoted as strangers merged](bugs/promoted-as-strangers-merge.md)
- [After a power cut, routers grant addresses while the disks' leases are still on their way](bugs/ready-before-the-disks-are-heard.md)
- [A router whose start was slow became ready without having listened](bugs/ready-without-listening.md)
- [A released lease came back from a disk after `lease_s` was lowered](bugs/release-after-a-lowered-lease.md)
- [A released lease ran again after a merge](bugs/release-undone.md)
- [A resolver at the border's own address was not reached](bugs/resolver-on-the-border.md)
- [A backup that replaced the state folder during a trial brought the hold back](bugs/restore-during-a-trial.md)
- [A route lookup across a split brought a second prefix](bugs/router-probe-brings-a-second-prefix.md)
- [Packets for a phone that has left can loop until its lease is gone](bugs/running-claim-revives-crossed-locations.md)
- [A switch that meets a second fault](bugs/second-faults-in-a-switch.md)
- [A second HMAC key took down a link whose MTU is 1,280 (in part open)](bugs/second-key-overfills-a-packet.md)
- [A DISCOVER during the save of another lease could make two](bugs/second-lease-during-a-save.md)
- [A lease for IPv6 hid the address that a phone was using](bugs/second-lease-hides-the-first.md)
- [A short, quiet run of the lab can be void by chance](bugs/short-run-void-by-chance.md)
- [A sleeper that flitted to another router and back was thrown off](bugs/sleeper-flits-across-an-uneven-path.md)
- [A sleeping phone got its lease, and no packets, after a squatter had taken its route](bugs/sleeper-loses-to-a-squatter.md)
- [A sleeping phone on credit lost its route 2 s after a graceful restart](bugs/sleeper-on-credit-in-a-restart.md)
- [A disk that saved no lease kept showing as sound](bugs/slow-disk-turns-ok.md)
- [A lease that was found to be over stayed on the disk, or went back on it for decades](bugs/spent-lease-on-the-disk.md)
- [A router that restarted took the route of a phone that had left it long before](bugs/stale-entry-after-a-restart.md)
- [A stale guard cut phones off after going back to 0.3.0](bugs/stale-guard-after-going-back.md)
- [A router that only listed a sleeper took its route](bugs/stale-list-takes-a-sleeper.md)
- [A router that kept stalling never gave up a dead neighbour](bugs/stalling-router-keeps-a-dead-neighbour.md)
- [A standby that starts sends phones out by its own uplink](bugs/standby-leaks-at-its-start.md)
- [A stock uplink that rebooted was refused for three minutes](bugs/stock-uplink-far-behind.md)
- [A storm on a full machine cuts phones off for longer than under 0.3.0](bugs/storm-on-a-full-machine.md)
- [A router that missed a switch never followed once the key had been changed](bugs/straggler-after-a-change-of-key.md)
- [A planned switch revived firm leases that had just run out](bugs/switch-revives-dead-leases.md)
- [A firm lease was granted though ten routers were never together](bugs/ten-routers-never-at-once.md)
- [A lease is tentative just over 2 s after the tenth router resumes](bugs/tenth-router-resumes.md)
- [Unit tests of bans, history and borders that had never failed](bugs/tests-that-could-not-fail.md)
- [Three phones with one MAC address do not settle](bugs/three-clones.md)
- [Packets looped for 5 s after a neighbour lost power while an interface was down](bugs/trail-outlives-a-fresh-start.md)
- [A trial that was ended by hand hides 0.3.0's next hold](bugs/trial-ended-by-hand.md)
- [The internet reaches phones by an IPv6 tunnel beside the uplink](bugs/tunnel-is-unfiltered.md)
- [A router that had staged another change switched anyway](bugs/unlike-change-switched.md)
- [The daemon could not start on Linux 6.18](bugs/verifier-gives-up.md)
- [A VPN that takes a lamppost's default route cuts off its phones](bugs/vpn-on-a-lamppost.md)
- [A search for a witness was dropped with no answer](bugs/witness-search-dropped.md)

### Since 0.5.0

- [An audit with NAT, bans and a portal](audit-with-nat.md)
- [A lease stayed tentative beside a released claim](bugs/promotion-beside-a-released-claim.md)
- [An admission was lost, or ended early, after a power cut](bugs/admission-lost-after-a-power-cut.md)
- [Admissions outgrew the room for their values](bugs/admissions-outgrow-their-room.md)
- [Alerts called phones offline when only IPv6 was lost](bugs/alerts-call-phones-offline.md)
- [A border had no working route of its own](bugs/borders-own-route.md)
- [A border whose uplink is a bridge forwarded nothing](bugs/bridged-uplink-stays-latched.md)
- [A merge that broke off hid leases from the next](bugs/broken-merge-hides-leases.md)
- [A call moved after its phone sent DISCOVER to a starting router](bugs/call-moves-after-an-early-discover.md)
- [A change of channel threw phones off](bugs/channel-switch-throws-phones-off.md)
- [Clones on two addresses were not proved](bugs/clone-watch-has-one-address.md)
- [A disk with room for leases saved none](bugs/cramped-disk-stops-granting.md)
- [The daemon wrote over the kernel's new flows](bugs/daemon-writes-over-new-flows.md)
- [Installing 0.5.0's package again did not go back](bugs/old-package-hands-over-again.md)
- [An update's spare program left no room for a hold](bugs/spare-program-takes-the-room.md)
- [The update from 0.5.0 passed its trial with an interface lost](bugs/trial-after-0.5.0-misses-losses.md)
- [A backup that was copied in during a switch's trial brought the hold back](bugs/copied-backup-brings-back-a-hold.md)
- [Surveys at once showed working routers as silent](bugs/surveys-at-once.md)
- [`--clean` left queues, and `sysupgrade` packed an update's program](bugs/clean-and-sysupgrade-leave-things.md)
- [`routers` showed no router's faults](bugs/routers-hides-faults.md)
- [`history` dated a grant too late after a blackout](bugs/history-dates-a-grant-late.md)
- [`restore` jammed after going back to 0.5.0](bugs/restore-jams-at-the-last-release.md)
- [A switch stopped a router that could not start again](bugs/switch-stops-a-router-for-good.md)
- [Settings that a router fell back to erased its history](bugs/fallback-erases-history.md)
- [A phone was thrown off in the middle of a DHCP exchange](bugs/thrown-off-while-asking.md)
- [A dead line stayed `working`](bugs/dead-line-behind-a-modem.md)
- [`status` showed no way out while one border handed over to another](bugs/no-way-out-during-a-handover.md)
- [The standings of a border's dead runs circled without end](bugs/dead-runs-circle.md)
- [After a moment's small MTU, a router heard no Hellos](bugs/deaf-after-a-small-mtu.md)
- [A DECLINE undid a later renewal](bugs/decline-undoes-a-renewal.md)
- [A phone that left during a restart was named in a conflict](bugs/departed-phone-in-a-conflict.md)
- [A lease that had ended came back from a disk](bugs/ended-lease-returns-from-a-disk.md)
- [A short fade cost a link its pace](bugs/fade-costs-a-link-its-pace.md)
- [Probes that faded made a phone look late](bugs/faded-probes-lengthen-an-outage.md)
- [A firm lease was granted among nine routers](bugs/firm-among-nine.md)
- [A small fragment gave a firm lease just after the last one had ended](bugs/firm-just-after-its-end.md)
- [Five faults of the lab](bugs/five-faults-of-the-lab.md)
- [A border was open after a flush with no daemon](bugs/flushed-border-is-open.md)
- [Phones waited beside an empty pool, or got a tentative lease among ten](bugs/former-owner-holds-the-arc.md)
- [Dead connections filled a set, and a full set lost flows](bugs/full-set-loses-flows.md)
- [A good line's idle connections were reset](bugs/good-line-counted-as-lost.md)
- [The guards stopped too much, or too little](bugs/guards-stop-too-much.md)
- [An IPv6 header took a packet past a guard](bugs/header-passes-a-guard.md)
- [`history` named a phone for the wrong time](bugs/history-names-the-wrong-time.md)
- [A sender that changed router could take the whole pool](bugs/hoard-moves-between-routers.md)
- [An idle IPv6-only phone lost its lease after a roam or a restart](bugs/idle-ipv6-phone-loses-its-lease.md)
- [A walled garden in a lamppost's firewall stopped applying in silence](bugs/idle-walled-garden.md)
- [A lamppost's `nat` decided whether a lost border translates](bugs/lamppost-decides-whether-a-border-translates.md)
- [A lamppost's own network reached phones](bugs/lampposts-network-reaches-phones.md)
- [Lapsed flows came alive after 4.9 hours](bugs/lapsed-flows-come-alive.md)
- [A late disk undid an update, and a `forget`](bugs/late-disk-undoes-an-update.md)
- [A confirmed order was undone by an earlier one](bugs/later-order-is-undone.md)
- [A lease that ran out in a blackout came back as firm](bugs/lease-outlives-a-blackout.md)
- [A router whose disk failed or was slow renewed no lease](bugs/failed-disk-renews-nothing.md)
- [A link's longer delay was taken for a queue](bugs/longer-delay-is-taken-for-a-queue.md)
- [Packets looped between two runs of a restarted border](bugs/loop-between-runs.md)
- [A loser that came back from across a split was misjudged](bugs/loser-back-from-across-a-split.md)
- [A duplicate's loser could not send the renewal that would tell it](bugs/loser-cannot-renew.md)
- [A blink of the uplink ended the connections that began under 0.5.0](bugs/blink-ends-masqueraded-connections.md)
- [A half-closed connection whose FIN was repeated was forgotten](bugs/repeated-fin.md)
- [Lost connections were not ended, or were ended early](bugs/lost-connections-are-not-ended.md)
- [Routes kept away from a mended link](bugs/mended-link-is-passed-by.md)
- [A lease was not promoted long after a merge](bugs/merge-ends-only-at-a-ballot.md)
- [Merged packets hold up a call](bugs/merged-packets-hold-up-a-call.md)
- [An 802.11k entry that was added by hand was removed](bugs/neighbour-added-by-hand.md)
- [A full router gave a living neighbour's place to another](bugs/neighbours-place-taken-by-age.md)
- [New flows stuck to a provider that had just died](bugs/new-flows-stick-to-a-dead-provider.md)
- [A new stream waited for a border that had long been off](bugs/new-stream-waits-for-a-border-that-is-off.md)
- [A neighbour's new MAC address was ignored for 5 s](bugs/new-mac-address-is-held-off.md)
- [A new phone inherited the exits of its address's last holder](bugs/new-phone-inherits-an-exit.md)
- [An address's next holder was sent the last one's data](bugs/next-holder-gets-old-data.md)
- [A Linux from before 2025 sent no errors, resets or redirects](bugs/older-kernel-sends-no-errors.md)
- [Orders did not spread round a change of the operator's key](bugs/orders-during-a-change-of-operator-key.md)
- [Routers' own packets looped while a driver held the routing lock](bugs/own-packets-loop-behind-the-lock.md)
- [The pace did not follow a link that slowed down](bugs/pace-misses-a-slowed-link.md)
- [A download shut other phones out of a very slow link](bugs/pace-only-halves.md)
- [A socket got another public port if its peer spoke first](bugs/peer-speaks-first.md)
- [A call between two phones went one-way at the peer's border](bugs/call-at-the-peers-border.md)
- [A split of 20 minutes merges late over one lossy link](bugs/long-split-merges-late.md)
- [The portal and the resolver were out of reach](bugs/portal-lost-with-the-uplink.md)
- [With no way out, a new connection hung](bugs/no-way-out-hangs.md)
- [IPv6 that was routed to two borders lost half its connections](bugs/ipv6-by-another-border.md)
- [A packet's IPv6 fragments went to different borders](bugs/fragments-part-between-borders.md)
- [A border with only IPv4 showed as `doubtful`](bugs/ipv4-border-shows-doubtful.md)
- [A power cut just after a switch undid it](bugs/power-cut-undoes-a-switch.md)
- [What no router can know about a connection](limits-of-exits.md)
- [A quiet call moved when nobody in reach knew of it](bugs/quiet-call-moves.md)
- [A router was ready, and granted firm leases, without the table](bugs/ready-without-the-table.md)
- [A released lease beat a running one](bugs/released-lease-wins.md)
- [A restart forgot phones that it was serving](bugs/restart-forgets-phones.md)
- [A restart that added a mesh interface lost packets](bugs/restart-with-a-new-link.md)
- [`restore` could not tell whose backup it was](bugs/restore-takes-the-wrong-id.md)
- [`revoke` and `enrol` cut off innocent routers](bugs/revoke-strands-members.md)
- [A revoked router became a member again](bugs/revoked-router-returns.md)
- [A border counted routers as phones](bugs/routers-count-as-phones.md)
- [A side of a split forgot leases in a power cut](bugs/side-forgets-its-leases.md)
- [Signed bans took room for good](bugs/signed-bans-take-room.md)
- [A second of silence vouched that a phone had no more flows](bugs/silence-vouches-for-no-flows.md)
- [Slow disks starved phones](bugs/slow-disk-saves-twice.md)
- [Tests that failed when the machine delayed a start](bugs/starts-that-the-machine-delays.md)
- [A starved router probed departed phones without end](bugs/starved-router-probes-without-end.md)
- [A SYN that was repeated by two borders lost its connection](bugs/syn-repeated-by-two-borders.md)
- [What a thief admitted or ended outlasted `revoke` (in part open)](bugs/thiefs-orders-outlast-revoke.md)
- [What no router can know about an order](limits-of-orders.md)
- [A phone was again thrown off for a prefix that it gave up](bugs/thrown-off-for-a-prefix-again.md)
- [A phone was thrown off with its greeting unread](bugs/thrown-off-unread.md)
- [A feasibility distance was dropped for room](bugs/distance-dropped-for-room.md)
- [`trace`, `routers` and `switch` gave wrong answers](bugs/tools-say-all-is-well.md)
- [Connection tracking was not as the code assumed](bugs/tracking-as-assumed.md)
- [An update that cut routers off passed its trial](bugs/trial-misses-what-was-lost.md)
- [A refused reload and a failed set-up showed only in the log](bugs/troubles-only-in-the-log.md)
- [An uplink that is a tunnel never came back](bugs/tunnel-uplink-never-returns.md)
- [One fragment granted an address twice](bugs/two-stand-ins-for-one-arc.md)
- [Two tests passed only on their seeds](bugs/two-tests-on-their-seeds.md)
- [Three unusual set-ups lost an id, an update or a history](bugs/unusual-set-ups-lose-ids-and-updates.md)
- [An update did not reach every router, or reached it badly](bugs/update-does-not-reach-every-router.md)
- [A failed update could leave a router dead](bugs/update-with-no-way-back.md)
- [An update that worked badly after a boot was not judged again](bugs/update-works-badly-after-a-boot.md)
- [A late disk or a fallback turned an update's portal off](bugs/stand-in-lacks-the-portal.md)
- [Updates and switches each had their own trial](bugs/two-kinds-of-trial.md)
- [Translations ended too soon, or never](bugs/uplink-blink-resets-all.md)
- [A visitor could not accept the terms, or was captive again](bugs/visitor-stays-captive.md)
- [A slowed download's window went back](bugs/window-goes-back.md)
- [A change of settings cut off phones that had been told otherwise](bugs/what-was-told-stops-being-true.md)
- [A wrong exit reset a TCP connection](bugs/wrong-exit-resets-a-connection.md)
- [A void run excused an outage with no end](bugs/void-run-excuses-too-much.md)
- [Where the manual promised less than it should](weaker-promises.md)
- [What the fixes of 0.5.1 cost](cost-of-0.5.1.md)
- [The last check of 0.5.1](last-check-of-0.5.1.md)
- [The check after a power cut took downtime for a loss](bugs/recovery-ignores-downtime.md)

### Since 0.5.1

- [A merge that broke off hid locations](bugs/brief-merge-hides-locations.md)
- [The table's copy starved the lease file](bugs/copy-starves-the-lease-file.md)
- [A dozing phone with only IPv6 lost its prefix after a roam](bugs/dozing-phone-loses-its-prefix.md)
- [A failed trial reset every download through a border](bugs/failed-trial-resets-downloads.md)
- [A border that drops unicast in multicast frames carried no IPv6](bugs/hardened-border-drops-ipv6.md)
- [A steward took silence for a lease's end](bugs/lapse-taken-for-an-end.md)
- [One router's clock stopped every lease](bugs/one-clock-stops-every-lease.md)
- [A provider that answers in others' names stayed `working`](bugs/provider-answers-in-others-names.md)
- [A guard that is removed while no daemon runs opens the router's ports (open before Linux 6.6)](bugs/removed-guard-opens-ports.md)
- [A renewal waited for what only a new grant needs](bugs/renewal-waits-for-the-table.md)
- [Three ways in which a border forgot a translation too soon](bugs/translations-lost-in-the-wild.md)
- [A hostile router could have a signed ban replace another phone's](bugs/ban-under-anothers-name.md)
- [A brief rest took silence for a lease's end](bugs/brief-rest-trusts-silence.md)
- [Two held logs waited for each other, at every hop](bugs/held-logs-wait-for-each-other.md)
- [A phone was thrown off as its last probe left](bugs/last-probe-has-no-time.md)
- [After `revoke`, the old key was heeded again from members' ids](bugs/old-key-heeded-again.md)
- [Some of a phone's many downloads stalled for minutes](bugs/one-of-many-downloads-stalls.md)
- [What a thief ordered under a member's id outlasted `revoke` (open while that member is away)](bugs/orders-in-a-members-name.md)
- [A confirmed order was on one disk only](bugs/order-on-one-disk.md)
- [Overload ended short leases](bugs/overload-ends-short-leases.md)
- [One working disk renewed nothing](bugs/one-disk-renews-nothing.md)
- [A lease file that had filled its disk never shrank](bugs/full-lease-file-never-shrinks.md)
- [A pull of records brought what the router had](bugs/pull-brings-what-it-has.md)
- [A roam's packets waited while an 802.11s radio searched for its peer](bugs/radio-searches-for-its-peer.md)
- [A second restart forgot the distances on which a neighbour's trail rested](bugs/second-restart-forgets-distances.md)
- [A silent winner gave way to a rival that should have lost](bugs/silent-winner-gives-way.md)
- [A station kept another's address at a router that had the lease](bugs/squatter-outlasts-a-pause.md)
- [Three bugs had lost their tests with the old exits](bugs/tests-lost-with-the-old-exits.md)
- [A phone was thrown off for a squatter, just before its lease came](bugs/thrown-off-before-the-disks-are-read.md)
- [A location was released to a next hop that lacked it](bugs/two-next-hops-in-one-turn.md)
- [A carrier's error and a translator's packets were dropped](bugs/unusual-uplinks.md)
- [Tours filled the links](bugs/tours-fill-the-links.md)
- [A hint waited for the wrong exit](bugs/hints-and-a-lost-exit.md)
- [Connections after a power cut](bugs/connections-after-a-power-cut.md)
- [The lab passed a duplicate after a blackout, and any short ACK](bugs/lab-missed-two-lease-faults.md)
- [`history` named an innocent phone, and `set` claimed routers that would not follow](bugs/desk-answers.md)
- [A test's first frame was lost on a new cable](bugs/first-frame-on-a-new-cable.md)
- [A full tour ended at a paused border](bugs/a-full-tour-and-a-paused-border.md)
- [An abuse report named the wrong phone](bugs/abuse-report-names-the-wrong-phone.md)
- [An alert is lost among routers with one name](bugs/alert-is-lost-among-namesakes.md)
- [With the default settings, whoever opened a lamppost could make it a border](bugs/any-lamppost-can-be-a-border.md)
- [The audit failed by two of its own checks](bugs/audit-fails-by-its-own-checks.md)
- [A phone with only IPv6 lost a firm lease that it was using](bugs/awake-ipv6-winner-gives-way.md)
- [A change that cut off every phone passed](bugs/bad-change-passes.md)
- [A block comes with its last holders' connections](bugs/block-comes-with-old-connections.md)
- [A border with a radio answered ARP for its provider's gateway](bugs/border-answers-arp-for-its-provider.md)
- [A border with phones answers ARP for its provider's gateway](bugs/border-answers-for-its-providers-gateway.md)
- [A border went on naming an address's last holder](bugs/border-names-the-last-holder.md)
- [A busy `trace` says that there is no lease](bugs/busy-trace-denies-a-lease.md)
- [A call moved because a daemon was stopped](bugs/call-moves-beside-a-stopped-daemon.md)
- [A call stayed at a border that it had once touched](bugs/call-never-goes-back.md)
- [Clones with a lease each go unreported after a merge](bugs/clones-with-a-lease-each.md)
- [A closed prefix stays open to old connections](bugs/closed-prefix-stays-open.md)
- [The table's copy was starved, shrunk or left unread](bugs/copy-is-starved-shrunk-or-unread.md)
- [After 16 blackouts the table's copy lost its newest leases](bugs/copy-loses-an-era.md)
- [A crowd outruns its hints](bugs/crowd-outruns-its-hints.md)
- [A roam into a dead end is timed as instant](bugs/dead-end-roam-is-timed-as-instant.md)
- [A dead connection took over a working one](bugs/dead-twin-takes-a-connection.md)
- [A declined prefix is not withdrawn after a roam](bugs/declined-prefix-stays.md)
- [The operator's DNAT fails at a border's own radio](bugs/dnat-at-a-borders-own-radio.md)
- [The operator's DNAT to the LAN gets no answers](bugs/dnat-to-the-lan-gets-no-answer.md)
- [Flows stay with the uplink's former subnet](bugs/flows-keep-a-former-subnet.md)
- [Open flows stay untranslated after `nat` is turned on](bugs/flows-stay-untranslated.md)
- [A listener is not told that its border's tracking was flushed](bugs/flush-is-told-to-no-listener.md)
- [Fragments never finish their tour](bugs/fragments-never-finish-their-tour.md)
- [A full disk erases newer records first](bugs/full-disk-erases-newer-records.md)
- [With its hints full, a router ends no lost connection](bugs/full-hints-end-no-connection.md)
- [With /run full, an address's next holder got the last one's data](bugs/full-run-forgets-holders.md)
- [A border's full tables gave wrong answers](bugs/full-tables-at-a-border.md)
- [Going back drops what was set](bugs/going-back-drops-what-was-set.md)
- [A guess ended a firm lease](bugs/guess-ends-a-lease.md)
- [An image keeps an old sent key](bugs/image-keeps-an-old-key.md)
- ["In step with my neighbours" was taken for "I have my fragment's table"](bugs/in-step-is-not-caught-up.md)
- [A search for the gateway in IPv6 ends a phone's IPv4](bugs/ipv6-greeting-ends-ipv4-credit.md)
- [A lamppost's own firewall stops phones](bugs/lampposts-prerouting-stops-phones.md)
- [A flow that begins while a border's LAN is down never works](bugs/lan-blink-translates-a-flow.md)
- [The last border's alert resolves itself](bugs/last-border-alert-resolves-itself.md)
- [A prefix from across a split is neither carried nor withdrawn](bugs/later-prefix-is-neither-carried-nor-withdrawn.md)
- [A link that dropped stamped packets looked sound](bugs/link-that-drops-stamps.md)
- [A local roam overlooked the phone's last router](bugs/local-roam-overlooks-the-last-router.md)
- [A long datagram never leaves a border's own radio](bugs/long-datagram-at-a-borders-radio.md)
- [The map's search finds the router that was replaced](bugs/map-finds-the-replaced-router.md)
- [The map joins points into a street](bugs/map-joins-points.md)
- [The map shows the answer to an earlier search](bugs/map-shows-an-earlier-answer.md)
- [The map stays green when its router is gone](bugs/map-stays-green.md)
- [After a `revoke`, an older order beat a later one](bugs/mark-voids-a-later-order.md)
- [Merged packets undo the uplink's shares](bugs/merged-packets-undo-the-shares.md)
- [A router that had missed the new operator's key looked sound](bugs/missed-operators-key-is-not-shown.md)
- [An opened network beyond the uplink, or by two next hops, is not announced](bugs/network-by-the-uplink-is-not-listed.md)
- [A new border that heard nobody let its phones past the portal](bugs/new-border-skips-the-portal.md)
- [A router that was enrolled beyond a split kept the district split](bugs/new-member-keeps-a-split.md)
- [With no targets, no alert rings](bugs/no-alert-without-targets.md)
- [An opened network behind a tunnel gets no answers through](bugs/no-answers-by-a-tunnel.md)
- [A district with no operator's key has no way back to 0.5.1](bugs/no-way-back-without-a-key.md)
- [An opened office behind a tunnel got no answers through](bugs/office-behind-a-tunnel-is-not-heard.md)
- [An opened office beyond the uplink, or by two next hops, was announced to nobody](bugs/office-is-announced-to-nobody.md)
- [Flow offloading hides a dead line](bugs/offloading-hides-a-dead-line.md)
- [Leases ran out at the only disk that worked](bugs/only-disk-is-the-routers-own.md)
- [A passing crowd evicted the phones that stayed](bugs/passing-crowd-evicts-resting-phones.md)
- [Plain routes drop answers that come by another border](bugs/plain-routes-drop-stray-answers.md)
- [`port_blocks` erases the operator's traffic class](bugs/port-blocks-erase-the-class.md)
- [A portal inside a wide pool passed `--check`, and no phone reached it](bugs/portal-inside-the-pool.md)
- [The record of ports is kept for ever](bugs/ports-are-kept-for-ever.md)
- [After a border's reboot, prods fill the links](bugs/prods-fill-the-links.md)
- [Short leases ran out on thin links](bugs/renewal-drowns-on-a-thin-link.md)
- [`report` loses bytes with the access bridge](bugs/report-loses-a-bridges-bytes.md)
- [A border closes a resolver that running leases name](bugs/resolver-closes-too-soon.md)
- [Restarts changed what a router made of a border](bugs/restart-turns-a-doubt-into-a-loss.md)
- [Phones reached each other after hostapd restarted while no daemon ran](bugs/restarted-hostapd-joins-phones.md)
- [`revoke` gave an older order again](bugs/revoke-gives-a-stale-word.md)
- [A second lease's route stays behind when its phone returns](bugs/second-lease-stays-behind.md)
- [A second prefix runs out while its phone uses it](bugs/second-prefix-runs-out-in-use.md)
- [`show` blames the whole way out for IPv6 alone](bugs/show-blames-all-for-ipv6.md)
- [`show` blames a border that has many tunnels](bugs/show-blames-many-tunnels.md)
- [`show` misses one border's dead provider](bugs/show-misses-a-dead-provider.md)
- [`show` misses a lossy way out](bugs/show-misses-a-lossy-way-out.md)
- [`show` misses refused phones](bugs/show-misses-refused-phones.md)
- [A silent steward cost a phone its lease](bugs/silent-steward-costs-a-lease.md)
- [A small fragment refuses a lease that was made firm beyond it](bugs/small-fragment-refuses-a-promoted-lease.md)
- [One phone's ban replaced another's](bugs/snapshot-reuses-a-bans-name.md)
- [Packets with no room for their stamp](bugs/stamp-does-not-fit.md)
- [A stock router's default route takes phones from the only border](bugs/stock-default-beats-the-only-border.md)
- [A stopped update's settings reached every router](bugs/stopped-update-spreads-its-settings.md)
- [A very slow link shut a phone out if its rate was configured](bugs/true-rate-of-a-very-slow-link.md)
- [IPv6 by a tunnel takes the shared line](bugs/tunnel-takes-the-shared-line.md)
- [`unban` fails until the switch](bugs/unban-fails-until-the-switch.md)
- [A file that hostapd had not read closed its radio](bugs/unread-hostapd-file-closes-the-radio.md)
- [One border with NAT kept all untranslated connections from moving](bugs/untranslated-beside-a-nat.md)
- [A quiet VPN on port 53 is forgotten](bugs/vpn-on-port-53-is-forgotten.md)
- [A lost connection was ended too soon, late or never](bugs/wait-begins-again.md)
- [An empty router asked for a phone's admission only once](bugs/admission-is-asked-for-once.md)
- [A call moves during a switch](bugs/call-moves-during-a-switch.md)
- [A starting router takes the route of a phone that has gone back](bugs/starting-router-takes-a-returned-phone.md)

# The journal

Each file has one design decision: the problem, the options that were tried, and why one won. Its figures are from the
commits that it names. The [manual](../README.md#documentation) describes the present.

| Subject | Files |
|---|---|
| Leases | [One rule for who owns an address](one-ownership-rule.md); [Claims, firm leases and conflicts](leases-and-conflicts.md); [Choosing addresses](addresses.md); [One lease for both address families](ipv6-leases.md); [The lease file](store.md); [Finding entries after damage](store-framing.md) |
| Roaming | [Ordered host routes, and express handover](host-routes.md); [Hard handovers, and trails](trails.md); [A roam that loses nothing](replay.md); [Sleeping phones](sleeping-phones.md); [Which address a phone uses](which-address.md) |
| The table | [When to send a batch](batch-timing.md); [Multicast or unicast for batches](multicast-flooding.md); [Finding and moving the difference](catch-up.md); [A first start, with links that come up late](first-start.md); [The table's memory, and the time spent waiting for it](table-memory.md) |
| Links and routes | [Why Babel is written here](babel-in-the-core.md); [Link cost](link-cost.md); [Failure detection against false alarms](failure-detection.md); [Repairing routes without seqno requests](local-repair.md); [What the slowest reroutes are made of](slowest-reroutes.md); [A default route that cannot loop](default-route.md); [A channel that never recovered](crowded-channel.md); [A ferry on one channel](probes-on-shared-air.md); [When phones fill a link](pacing.md); [Restarting without a gap](graceful-restart.md) |
| On Linux | [Netlink against BPF](forwarding-back-ends.md); [The kernel's routing lock](the-routing-lock.md); [The event loop: wake-ups are the cost](event-loop.md); [The daemon's fixed memory](daemon-size.md); [What Linux's Wi-Fi stack showed](real-radios.md); [Rate limits on the public side](access-guards.md); [Keeping phones off a router's own networks](confining-phones.md); [Running a district from one desk](operator.md) |
| The lab and the tests | [The simulator: exact at any thread count](simulator.md); [Running 1,200 daemons on one machine](procs-engine.md); [One run on several machines](several-machines.md); [A lab with full links, shared air and slow processors](loaded-lab.md); [How the lab decides that a promise held](promise-checks.md); [Checks that do not follow the router](strict-checks.md); [The explorer: stories, not single faults](explorer.md); [An independent check of the promises](independent-check.md); [The code against its specifications, and the lab against its own](specifications.md); [Fuzzing through a whole router](fuzzing.md); [Real networks in tests that leave nothing behind](test-rig.md); [A report that stays quick at 1,200 routers](html-report.md) |
| Past figures | [The baseline](baseline.md); [Tuning babeld and BIRD](peers.md); [The figures of 0.2.0](figures-0.2.0.md) |

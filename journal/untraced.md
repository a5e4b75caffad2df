# Failures that were not traced

None of these has a test. The seeds are those of [the explorer](../docs/lab.md#the-explorer), and a change to the routers may move a failure to another seed.

| Seed | What happened |
|---|---|
| `--delays --most-routers 16` 4400809, 4401402; `--exits --most-routers 16` 9105003, 9113147, 9122570 | A tentative lease was not promoted. |
| `--most-routers 16` 4500360 | A phone began again from DISCOVER across a split, and never heard of the lease that it was given. Its earlier firm lease then failed a challenge, and a small fragment revoked it. |
| `--exits --most-routers 16` 9111377, 9122925, 9113625, 9114779 | A call did not go back in time, or a connection hung. |
| `--exits --most-routers 16` 9115756 | A connection was reset in a conflict over its phone's address. |
| `--exits --most-routers 16` 9106556 | A new phone waited 11 s among restarts after a blackout. |
| `--exits --most-routers 16` 9120741 | A phone lost its packets from its last router for 3 s or more. |
| `--most-routers 16` 770354; `--exits --most-routers 16` 9121187 | A call moved, though its border worked. |
| `--most-routers 16` 20022729; with `--exits` 20021683, 20022093, 20022671; with `--delays` 20015351 | A phone had no internet for 1 to 5 s, or until its probes ended. |
| `--exits --most-routers 16` 20022016, 20022018, 20026843, 20026823 | Three connections were ended early, and a call moved. |
| `--most-routers 16` 20027147; with `--exits` 20019409, 20027238 | A lease was firm among nine routers, one was not promoted, and a phone waited for an address. |

On the daemon that followed 0.6.0, `explore --most-routers 16` failed [33 of 27,500 fresh seeds](explorer.md#the-final-daemon-of-06). With `--exits` that is one in 675.
No failure was of a lost lease, a loop or an unsettled duplicate.
0.5.1 failed one in 400, of an [easier test](exits-without-daemons.md#what-the-explorer-found).

These were each seen once on real daemons:

- Under the heaviest overload, two phones were deauthenticated.
- A far clone was reported after 12.1 s, where 0.5.1 took 9.7 s, and one start in 13 beside faint neighbours was late.
- A UDP flow that began 0.1 s after its border lost power had no answer in its 3.5 s, though later flows worked by another border.
- Packets were lost for up to 2.6 s after a cut, among slowed daemons and among flapping links.
- A UDP flow changed its border twice in the first 4 s after a blackout.
- As a restarted border began to serve again, 11 flows by other borders lost a packet each.

These were seen under 0.5.1 or earlier:

- Packets for cloned phones looped briefly, twice.
- One daemon's restart in a triangle dropped packets for its whole absence.
- [Three seeds](explorer.md#the-last-run-before-051) left a phone with no internet for a second, or waiting for an address. A fourth reset a connection, under the old exits.
- A simulated city grew by 0.5 GB a second.

## While 0.7 was built

| Run | What happened |
|---|---|
| `--exits --most-routers 16` 700381, 600563, 700783 | A download was ended after an idle visit to its exit, and two others broke `connection_kept`. |
| `--sleepers` 65301458; `--delays` 65300550, 65300878 | They failed before the fixes of leases too. |
| `--exits` 98300967 | A silent loser was thrown off 0.1 ms late. |
| A soak of about 330 confirmed orders | One admission lost to an `unadmit` from before a blackout. Its log fits the rule for eras that no router can compare. |

These required tests hold on their own seeds, but a change of the wire draws those anew: `none-of-many-downloads-stalls` fails on 13% of seeds,
`found-last-addresses-beyond-slow-links` on 4% and `quick-reroute` on 0.5%. `Pacer.IsNotFooledByJitterOrALongerDelay` holds on 28 of 40.

At a load of 115 on 32 cores, while starts took 7 s, a daemon once gave no answer to `status` just after a revocation.
In about 50 runs of the tests of a switch on that machine, the history once lacked a lease that was given just before it.

# Ask a silent phone, in place of dating it

## The problem

A sleeping phone ignores ARP, so it cannot say which of two routers it is at, or which of two leases it uses. 0.4.0 worked both out from times.
A *contest* asked the other router how long ago it had heard the phone, and split the round trip in half. hostapd's list was read ten times, to date an association to 0.1 s.
The restart file dated stations that hostapd did not. Stamps and lifetimes ordered two leases. Each failed when two events were closer than its error:

| Case | Failing seeds of 50 at 81da8e1 | Now |
|---|---|---|
| `sleeper-flits-across-an-uneven-path` | 21 | 0 |
| `sleeper-on-a-lost-lease-that-looks-older` | 50 | 0 |
| `found-sleeper-with-two-leases-after-a-power-cut` | 3 | 0 |
| `three-clones` | 18 | 0 |

Two unit tests failed likewise, for roams within 0.1 s of each other beside a restart. `Whereabouts` had 18 fields, and 33 bug files were about this code.

The third row is explorer seed 310000155 (`--sleepers`), in which another phone got a sleeper's packets to the end of the run. It is the second row again. The sleeper had two leases, and had lost the one in use.
A power cut hid which was the later, so its router guessed the other, and told it nothing.

On real daemons there was one more. Sleepers came back to a router whose daemon had stalled, and hostapd's events overflowed. The list showed their return, but only a station's *first* listing was acted on.

## The options

| Option | Outcome |
|---|---|
| In a tie, the location that stands stays | The flitting sleeper fails on 20 seeds of 20. |
| Keep the contests, and deauthenticate when their answer is within its error | An earlier trial. It mends the first two rows, but keeps all the dating. |
| Ask the radio, by `POLL_STA` | Not tried: [a phone at the next access point would answer](real-radios.md). |
| **No contests. The router that lacks the route probes, and then deauthenticates.** | Chosen. |

What decided it is that *a deauthentication is free wherever the phone is not*. Only the router without the route sends one, so a phone is thrown off only if it is at a router that gives it nothing.
0.4.0 already did this after each plain roam, to clear hostapd's stale entry. That was a separate mechanism with exceptions for every doubt, and it is now the same rule with none.

A wrong decision also mends itself now. A router that takes a route on an old sighting displaces the true one, which asks its phone. So `judge()` need only be right usually, and is a dozen lines.

It needed [locations that name their phone](locations-name-their-phone.md). Without that a squatter's location looks like a roam, and each sleeping lease holder would be thrown off for one.

### Clones

Contests also found clones, helped by five counters that told a clone from a phone that hovers. Now both routers probe five times a second, and tell each other how their phones answer.
One phone cannot answer five of six at both. Until that is proved the route goes back and forth, five times a second at most.

Two sleeping clones would throw each other off for ever, since each association takes the route. So the gap doubles whenever the phone came back from the last time.

## What each part gains alone

| Part | Gain |
|---|---|
| Probe, and then deauthenticate | The flitting sleeper, and both restart tests |
| The same for a silent phone with a lost and a won lease | The second and third rows |
| Every reading of the list counts | The stall: eight sleepers had their packets 0.3 s after it, in both of two runs, and none was thrown off. |
| No fight for an address that the phone has shown it does not use | Two clones with a lease each keep their own routes. `three-clones` passes without it, since the new watch settles that too. |

## The cost

Simulated districts of 120 routers and 6,000 phones, seeds 61001 to 61003, one run each. "Now" has the other changes made since 81da8e1 too.

| Workload | Handover p99 at 81da8e1, ms | Now | Steady control share, % | Now | Phones thrown off, before and now |
|---|---|---|---|---|---|
| `ferry` | 19.7, 18.6, 19.6 | 19.0, 17.9, 19.1 | 3.6, 3.9, 3.2 | 3.8, 4.2, 3.4 | 0 and 0, in 11,203 roams |
| `rush` | 22.7, 26.6, 24.6 | 25.5, 24.6, 24.5 | 4.2, 3.6, 3.8 | 3.7, 3.8, 3.8 | 0 and 0, in 11,728 |
| `day` | 19.1, 19.1, 18.7 | 19.1, 19.7, 18.0 | 3.9, 3.6, 3.8 | 4.3, 4.1, 4.4 | 0 and 0, in 11,302 |

The medians agree to 0.1 ms. The share is that of the busiest link, and rose in seven runs of nine. The commit before this change, on four of these, had 3.5 (`ferry`, third), 3.9 (`rush`, second), and 4.4 and 3.8 (`day`, last two).
So part of the rise is earlier, and the rest is not told from chance.

An earlier version threw one awake phone off in these nine runs. It came back 0.07 ms before its old entry was cleared. 0.4.0 has that race too, and nothing here closes it.

The explorer's `--sleepers` mix is made of power cuts, duplicates and quick roams. On the same 2,000 seeds its deauthentications went from 6,660 to 7,214.
In 6,000 later seeds, 57 of 20,719 were for a doubt about the place. The rest are for conflicts and unreported returns, and the lab's sleeper, unlike a real one, comes back without asking for a lease.

- A sleeper that passes two routers within a quarter of a second may reconnect, where a contest often guessed right. In the flitting scenario it does so on all 50 seeds.
- Without hostapd, such a sleeper has no packets until it wakes.
- No real phone has been tried. One may shun an access point that drops it.

## What went wrong on the way

- Every take-back started a watch for clones. A phone that bounced between two lampposts then cost about 30 messages. Now an arrival excuses it.
- A router could be told that its location was outdated by its own next one. Contests had hidden that, and now it threw a sleeper off (`found-outdated-by-its-own-next-location`).
- A phone's old router may take the route back from a rival just as the phone roams, with a version above the new router's. Marking such versions as presumed was reasoned through: it moves the same doubt to a sleeper that crossed a split.
  So that sleeper reconnects, and `address_kept` allows it. Two seeds in 3,000 showed it.

## A phone that comes straight back

The radio tests threw a WPA3 phone off once. It had stayed for a second, was heard meanwhile, and came back 0.63 s after leaving. An access point that still lists such a phone keeps it waiting for a second, and
reports nothing. The router, in doubt, cleared the entry after 0.7 s. The phone lost 0.2 s more than the wait would have cost, and its supplicant put that access point aside for 10 s.

| Wait before clearing, for a phone that was heard just before its roam | Result |
|---|---|
| 0.7 s, as for any doubt | That failure |
| 0.3 s, as after a plain roam | Not run. It narrows the race, but any return before the clearing still meets it. |
| **2 s, unless it also arrived just before** | Chosen, and what 0.4.0 did. 4 runs of 4 pass. A sleeper that flits is still asked within 0.7 s. |

This only moves the race: a WPA3 or OWE phone that returns in the second before its entry is cleared still reconnects. The cure is to ask hostapd for the station's `inactive_msec` first, which a
handshake under way should reset. That is untried.

## A timeout is no measure of a clock

A storm on starved daemons deauthenticated a phone that had no rival. To look for that, 12 simulated routers were paused at random under 30 roaming phones, and in half of the runs slowed 100 to 3,000 times.
Two runs of 177 did the same. In both, a router read a sleeper's arrival late, and compared it with a location from 2.6 and 6.8 s before. It allowed the retry timeout for the other clock's lag, and stalls had swollen that to 7 and 10 s.

The first guess was the rule that gives a phone more time after a late timer. That put one deauthentication off by 4 s, but did not cause it.

A clock runs on from the quickest reading that it has heard, so later stalls add nothing to its lag. The allowance is now 1 s at most. If a clock does lag by more, a router may take a route wrongly, and the one that loses it asks its phone.
None of 190 such runs then broke `address_kept`. `slow-spell-leaves-no-doubt-about-a-later-roam` failed on 40 seeds of 40 before, and on none after. The real storm was not traced, so it may have had another cause.

## The rule as built

| Evidence | The router |
|---|---|
| An association, or a frame under 200 ms old | Takes the route |
| The location is missing, its own (perhaps from its last run), or that of another phone which this one beats | Takes the route, unless the phone has since been placed elsewhere. If only a list shows the phone and there is no location, it first becomes ready. |
| It saw the phone clearly after the location's version: by 0.75 s and a round trip, which counts as 1 s at most. hostapd's `connected_time` counts, at the earliest that it allows. | Takes the route |
| Anything else | *Probes* the phone by ARP, and then deauthenticates it |

A phone that is awake answers the probe, within 0.7 s. After a plain roam it is given 0.3 s, or 2 s if it was heard here just before. One that is here and asleep associates again, which settles it. One that has gone loses nothing,
and its access point stops listing it. The counter is `stations_cleared`. If the phone keeps coming back into doubt, the gaps double from 1 s to 256 s.

A phone on credit keeps its route for a lease length after it was last seen, or after the daemon started.

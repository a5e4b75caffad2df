# A router that had staged another change switched anyway

**Found by** the operator tester (a model), on real daemons. `switch` reported it as left behind or down, but it switched to its other pool and left the mesh.

**Cause.** The order held only the label.

**Fix.** A second notice has the terms of the change that most routers staged. A router with other terms logs that and stays held, until it is staged anew.
One that hears the order in a Hello still follows: it is apart already, and the keys, which are among the terms, may have changed since.

**Later.** The same tester found two more ways. A router also followed the Hello that a neighbour in the mesh sent for a stranger; now only a router that is apart is believed
(`test_an_order_that_is_repeated_for_a_stranger_does_not_switch_an_unlike_change`). And one that was off for a change and its undoing switched to the first, and left the mesh. The terms that count are now the
latest switch's (`test_a_router_that_was_off_does_not_switch_to_a_change_that_was_undone`).

Another tester (a model) found two faults in that. A router no longer followed if the district had added a key before a later switch, since the keys are among the terms. A change that keeps the router's own terms
cannot take it out of the mesh, and is now followed (`test_a_router_that_was_off_follows_though_a_key_was_added_before_a_later_switch`). And a router in the mesh believed the Hello of a straggler that had missed the undoing.
A Hello now overrides the terms only at a router that has caught up and is apart from most of the district (`test_nor_when_a_router_that_missed_the_undoing_repeats_the_order`).

**Cost.** One more notice for each of the last eight switches. A router with other terms follows a Hello only after it has caught up.

**Test.** `test_a_router_that_staged_another_change_switches_only_once_it_has_the_same`.

## A forced switch left most routers behind

**Found by** a later tester (a model), in the fix above. It took `--force` and a change of key that was half done. Routers with more keys had other terms, and were over half of the district, so they were not apart from most.

**Cause.** One checksum could say that two changes differ, but not that they would work together.

**Fix.** The terms have the keys' fingerprints beside a checksum of the rest. A router follows if the checksum is the same and it shares a key, and so switches with the others, without waiting for a Hello.
`switch` still needs `--force` for it, since two such routers may share no key with each other, and now counts it as switching.

**Cost.** A staged router's row has 15 bytes of terms in the place of 5, and 7 for each further key, before compression.

**Rejected.** Believing any Hello that names the latest switch. One router that is released with an unlike change would draw its unlike neighbours out of the mesh.

**Tests.** `test_a_forced_switch_is_followed_though_most_routers_have_more_keys`, `test_a_router_that_would_share_no_key_with_the_rest_stays_held` and `Terms.WorkTogetherIfTheyShareAKeyOrHaveNone`.

## A router that knew of the undoing still followed the straggler

**Cause.** Once it was alone, any Hello with its label overrode what it knew.

**Fix.** A router that knows of a later switch with other terms believes only a Hello that names a switch which is new to it. A straggler knows none, and a district that has made the change again does.

**Tests.** `test_nor_when_it_hears_only_that_router` and `test_but_it_follows_if_it_has_missed_a_switch_that_makes_the_change_again`.

**An undone change of key** still misled it, since only the checksums were compared. It was found by reading (a model). A later switch now also counts as an undoing if it shares no key with the staged change,
and one with the router as it runs: the same test, with `of_key`. If the district then takes that key after all, by reloads that this router misses, it needs a reload like any other that missed them.

**Left.** A router that hears the straggler before any other still follows, and by reading so does one that hears it over 2 s before it gets the district's notices. It has the same disk and gets the same packets in two histories:
the district has made only the first switch, and the straggler is its only member in range; or the district has undone it. In the first it must follow. The last section mends that at the straggler.

A change of key that reloads have undone is also still followed, since reloads leave no notice. The tester of the operator's fixes (a model) found that, and no fix was tried.
`test_a_router_does_not_follow_a_change_of_key_that_reloads_have_undone` is expected to fail.

## The straggler keeps quiet

The late router cannot tell those two histories apart, but it need not follow at once in either. Once most of the district has made a switch, that majority will fetch it. So **a router that has seen the majority since its last switch
repeats orders only while it is with the majority.** An undoing that is not forced needs over half of the routers, so a majority knows of it. `state_dir/completed` keeps that through a restart.

| Option, judged by argument | Why it lost |
|---|---|
| Only a majority ever repeats an order | A forced switch, a district of two, or an order that a cut stopped halfway would never be completed. |
| The order says how many routers took part, and all must be together | The last of those cases stays. |
| Repeat only until the first restart | After a forced switch, one power cut would strand the rest. |

**Cost.** A late router beside a small fragment waits until that rejoins the rest. If it is itself their only bridge, it needs `switch --force`.

**Left.** A straggler that is lost in the seconds between its own switch and the majority's return still repeats the order. To it, that looks the same as a switch that stopped halfway, which it must spread.
Take the three routers of `test_a_straggler_that_was_lost_at_its_switch_spreads_none_that_was_undone`. The late one is off, and the straggler goes down as it switches.

1. The desk undoes the switch, and goes out of reach. The other two start. The late one should stay as it is.
2. The desk keeps the switch, and goes out of reach. The other two start. The late one must follow, as `switch` said that it would, or the two stay apart.

Both have the same disks and get the same packets in either history. So one of the two goes wrong for as long as the desk is away.
It does not cover the desk's return: a router could then learn of the undoing, but it has given up its held copies, and has not staged the later switch.

**A second reader (a model)** finds no limit here. If the late router waits, the second history loses only the time until the desk returns. If it follows, the first needs a visit. It already waits beside a small fragment.

**Tests.** `test_a_router_makes_no_switch_that_was_undone_though_it_hears_only_a_straggler`, and `Switchover.*`.

**Untried.** `Switched` could end with the size of the sender's fragment, if that is no majority. A listener that is apart would then wait, unless the two fragments are all the routers that it knows. A handed order needs the same test.

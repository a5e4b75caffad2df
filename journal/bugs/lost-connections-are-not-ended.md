# Lost connections were not ended, or were ended early

**Found by** the exits tester, the tester who kept the record, and the one who traced the explorer's failures (all models), on real daemons. 126 of 508 lost connections were not ended in time.

| What showed | Cause | Fix |
|---|---|---|
| A download hung for good after its border rebooted. | Only a segment from the phone drew a reset. | When a border's run does not continue its last, or its standing's epoch rises at a lost address, routers ask it about its connections, and prod those that it has lost. |
| Idle connections were never told after a roam, a restart or 4 s off the air, nor beyond 25 of a phone's. | Their ends were lost, each was prodded once, and resets had a budget. | Handovers and restarts carry the ends. Prods are repeated. Resets take no budget. |
| A sender in IPv6 hung when the only border for that died. | An untranslated flow only ever moved. | With no working exit for IPv6 and one for IPv4, it waits and is ended. |
| A quiet VPN waited for ever. | Each ARP request began its wait again, since only TCP had its phone probed. | Any waiting flow does. |
| The wait began again at each reconnection. | It did so with no split to have crossed. | It needs one. |
| A second loss ended a call at once. | The wait outlived the flow that was ended. | It goes when the kernel begins the flow afresh. |
| A daemon that resumed ended a connection that had just worked elsewhere. | The wait ran on through its pause. | In a split, a stall of 2 s starts the waits again. |
| That sender in IPv6 still hung after 90 s. | It cannot be prodded, and probes stopped at its end, so its next greeting began the wait again. | Probes go on for the longest backoff. It is told when it next sends, after 54 s in one run. |
| With one border, a phone that had only listened since its roam was never told. | Nothing was handed over. | A set with open connections is (`test_a_listener_that_has_roamed_is_told_that_the_only_border_has_rebooted`). |
| With one border, a second outage of 4 s ended everything at once. | A phone that came back was not reviewed, so its flows kept the first outage's clock. | It is, if any waits (`second-outage-after-a-roam-in-the-first`). |
| 300 connections were told up to 90 s after their border's reboot. | A border refuses only what stays in its one page for 2 s. | The router ends a connection that a rebooted border, and all others in reach, disown. |

The phones tester (a model) found those last two.

A later tester (a model) found that a border's answer from before its reboot was still believed. It is now dropped.

**Tests.** `test_a_phone_that_only_listens_is_told_of_a_lost_translation`, `test_every_idle_connection_is_told_of_its_dead_border_after_its_routers_restart`,
`test_a_walkers_connection_is_ended_when_its_provider_stays_dead`, `Waiting.*`, and the scenario `wait-runs-on-through-a-pause`.

**Cost.** A handover has 9 more bytes for each open TCP connection in IPv4.

## Listeners in IPv6, and lost pages

These were found by reading, by models.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A listener in IPv6 was never told that its only exit was lost. | A prod needs both addresses, and a page of ends has eight bytes for each connection. | Three more pages in the same map hold the rest, so edits and restarts treat them alike. | `test_a_listener_in_ipv6_is_told_that_its_only_exit_is_lost` |
| It hung after its border lost power. | The firewall took the server's segments for unasked. | An untranslated connection is prodded four times when its exit reboots or changes. Only the reboot is tested. | `test_a_listener_in_ipv6_goes_on_after_its_border_has_lost_power` |
| 59 of 200 connections had no ends after a roam. | A page of hints was lost, and nothing asked for it. | A page with ends is repeated until its receipt comes. The new router could not ask for it, since with one border it expects nothing. | `NeedsTheEndsInEveryPageOfAHandoverSoALostOneIsRepeated` |

**Cost.** 3 kB of the kernel's memory for each page of a phone with TCP in IPv6, a lookup for each such segment, 29 bytes of a handover for each connection, and a receipt for each page.
A router of 0.5.0 sends no receipt, and so gets those pages five times.

## Two waits that began again

| Found by | Cause | Fix | Test |
|---|---|---|---|
| The explorer, at a merge that followed a restart | The borders are asked again when more come into reach. Their word carries no wait, which was taken for a wait of zero. | Word of the exit that a flow already has leaves its wait alone. | `borders-word-begins-no-wait` |
| The phones tester (a model), at each ARP request or roam of a UDP listener | [To spare slow routers](../late-daemons-in-a-storm.md#a-third-attempt-probes-were-most-of-it), only a phone that had sent since the wait began was probed. Any other seemed to have been away. | A flow that was in use 5 s before counts too. | `HasThePhoneProbedForAStreamThatCameUntilItsExitWasLost` |

The first guess was to date the wait by when the border last saw the flow. That changed nothing, since it lets packets out to a silent provider too.
The probes' cost was within the noise: four small storms broke `roam_reached` 299 times before, and 319 after. A flow that was idle for longer still begins its wait again, as in 0.5.0.

## Still open

- **A restart of the phone's router** (the phones tester, a model). The kernel's set says that a flow waits, but not since when, so the reset comes up to 35 s late.
- **A UDP listener that has not sent by the end of its wait** (the same tester). Its phone is then probed no more, so a later roam begins the wait again. To probe for every ended flow would bring the storm's load back.
- **An absence while any border is off** (the explorer). The phone cannot have used an exit that stayed in this router's reach. But a departed phone's waits are not reviewed, so to keep them could end a connection whose provider was back meanwhile.
- **A listener whose ends no router in reach has.** The tester who kept the record (a model) saw some 70 such hangs in three recordings, and 0.5.0 has them too. Either its router lost power with its border,
  or it walked across a split. No fix was tried. Borders could copy the ends of lasting connections to each other, as they do calls, but they keep only fingerprints, and connections are far more numerous.
- **Prods that miss.** A tester (a model) found that the four for an untranslated connection are spent though the phone is away, and that a new daemon cannot tell that a border rebooted before it started.
  They should go on until the phone answers, but a prod dates the flow just as its answer does.
- **Downloads that stall in a crowd.** `crowd --routers 60 --phones 1500 --seconds 40 --seed 23413` was simulated on three seeds:

  | | Stalls of over 3 s at a roam | Not over when the download's time ran out |
  |---|---|---|
  | As built | 24 | 6 |
  | With no lowered windows | 29 | 11 |

  All were at the one phone with dozens of downloads, and nearly all had begun before its roam. Senders timed out up to five times running, or more. So the cause is TCP's backoff, where a phone's share
  holds fewer segments than it has connections. The longest lasted 36 s, to the run's end. A fix would share a phone's queue among its flows. Real daemons were not traced.

# IPv6 that was routed to two borders lost half its connections

**Found by** the exits tester and the tester of specifications (both models).

**Cause.** A border lets in only answers to what it has itself let out, but a provider with two equal routes shares its packets between them.

**Fix.** `uplink_in` copies a packet whose flow it has not recorded to the other borders that carry IPv6. Each gives it to its own firewall, which lets in only answers. The original meets this border's firewall as before.

**Beside 0.5.0.** Such a border would let a copy in unjudged. So a copy's source is made a multicast address, which its kernel drops.

**What failed first** (found by a tester of the fixes, a model). Such answers did not count as proof of the uplink, so the border was judged dead. And a copy that was too long drew no error.

**Not chosen.** Letting the phone's router judge by its flows: it records no DNS questions, and knows UDP only by the phone's port, so strangers would get in.

**Cost.** Such answers cross the mesh twice. With several borders that carry IPv6, DNS answers, fragments and strangers' packets for a leased prefix are copied too. With one, nothing changes.

**Three more losses** were found by the uplinks tester (a model). `test_an_answer_finds_the_border_that_knows_it` failed for each.

| Lost | Cause | Fix |
|---|---|---|
| Long answers, at a narrow link past the first hop | The error went to the disguised source. | `send_error` restores it. |
| All, at a bridge with `br_netfilter` | `uplink_in` skipped all its work for a packet that must not be latched. | It skips only the latch. |
| Those for a lamppost's own address | Only phones' were copied. | They are copied too. |

**Two after a fault** came from the same tester.

- All were lost while the exit's daemon restarted, since that border left the list. Keeping those out of reach was not enough: a new daemon first says that its IPv6 is down. A border whose IPv6 has worked now stays on the list. Keeping those that had only been in doubt drew needless errors for copied fragments, which `test_fragments_follow_their_flow` caught.
- A call stayed one-way after a provider's outage of 130 s. The border's record of a flow outlived the kernel's, and each answer that the firewall dropped renewed it. Now an unjudged packet renews nothing, and is copied unless its flow has passed within 30 s.

The tests are `test_answers_by_another_border_outlast_a_restart_of_the_exit` and `test_answers_that_a_firewall_drops_keep_no_flow_at_its_border`. The cost is copies for a border that no longer has the prefix.

**What is left.** IPv6 that comes by a tunnel beside the uplink is not copied. A copy of 1,280 bytes does not fit a link of 1,280, and its sender may not be asked for less. The programs would have to split IPv6, which was not tried.

**Untranslated IPv4** is now copied too, among the borders with `nat = false`. It has no field to spare for a disguise, so its wrapping says "last stop", which a starting border keeps from 0.5.1's programs. A copy that is too long is split, if it may be.
The firewall had let in any IPv4 from the hub that was from no opened network, which only the old fragmenting needed. It now drops that.

**Tests.** `test_stray_answers.py`.

# What no router can know about an order

For each of these cases, here are two histories that give a router or `tidemeshctl` the same packets, disk and clock, and call for opposite answers. The tests are marked as expected to fail.

| Case | One history | The other | Test |
|---|---|---|---|
| An old disk revives a ban | The ban was lifted. Runs have random ids, so no bounded memory holds the names of all that were, and this one is forgotten. | It was confirmed at a router that was alone, and is on no other disk. It must hold. | `NoOldDiskRevivesABanWhoseLiftingIsForgotten` |
| An order from before a router's turn needs `enrol` there | The help desk gave it, and the router was then reloaded with the key. | A thief took the key out of the router's file, or put in an old one whose secret it has, gave the order, and put the key back. Only the operator's choice of that router tells them apart. | `test_enrol_gathers_an_order_from_before_another_routers_turn` |
| `enrol` does not sign a bundle anew | The router shows a bundle that the operator's last key signed. | It is hostile, and shows one that a key of its own signed. The tool has only the new secret. A signature would run the thief's program on every router, which no `revoke` undoes. | `test_the_bundle_outlasts_a_change_of_the_operators_key` |
| With no operator's key, a lamppost can ban | The operator logs in there and runs `ban`, or adds `uplink`, as the manual allows. | A thief does. | `test_by_default_a_lamppost_cannot_ban_a_phone_everywhere` |
| A thief's leases stay | The router granted the lease to a phone that now sleeps. It must outlast that router. | The thief made it up. | None |
| A thief with a member's id uses an outgoing key | The neighbour is that member, and the packets with its copy of the key have been lost so far. Its link must stay. | It is the thief, who cannot open that copy. Any other challenge can be lost likewise. | `AThiefWithAMembersIdCannotUseAnOutgoingKey` |

A second reader (a model) accepts four, which are now [stated limits](../docs/promises.md#limits): the old disk, the order before a router's turn, no operator's key, and a thief's leases. The others stay known issues.

| Case | Why it is no limit |
|---|---|
| A bundle | The operator has had the last key. If the new secret's file named that key, the tool could check the bundle's signature. |
| An outgoing key | A member can answer a challenge, and the thief cannot. A lost challenge may cost the member time, as any lost packet does. |

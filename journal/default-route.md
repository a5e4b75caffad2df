# A default route that cannot loop

## The problem

One overloaded storm on real processes had a loop of 2.7 s on the default route. Each uplink was an origin of its own,
and Babel's feasibility compares only routes of one origin (RFC 8966 §2.7). When two uplinks fail, two routers can each
take the other's stale route, and the loop lasts until one of them reads an update. That is milliseconds, unless it is late.

## The options

**Follow the route to one chosen uplink**, with an order on the choices as for host routes. Versions must then never
fall along a path, so a router that loses its uplink needs a newer version from some other, and stock Babel routers
would need the old scheme beside it. This was not built.

**One origin for all uplinks.** Babel's proof needs only that feasibility distances fall strictly along a path. It does
not need the origin to be one router, since any uplink ends the path. So all announce under one router-id. It changes
no wire format, and stock routers relay it unchanged.

Two things follow from sharing a seqno. An uplink that is asked for one must jump to it, where RFC 8966 §3.8.1.2 allows a
step of 1, because another may have raised it often. And seqnos wrap, so three uplinks a third of a turn apart would have
no order; a router that hears one 1,024 ahead asks its own uplink to catch up.

## What it costs

When an uplink dies, the next one's route may be unfeasible at the border between them, which adds a seqno request's
round trip. The unit test still sees every router served within 1 s. `tidemeshctl routes` no longer names the uplink. A
default route from a stock router is still a second origin.

The explorer found a third cost (seed 910243: no way out for 2.4 s). The other uplink's route is often both behind in seqno and longer.
A router then asked for the seqno that it knew, got a route that was still unfeasible, and asked again only after its back-off, which had
grown to 1.2 s while a late neighbour still forwarded requests to the dead uplink. Asking for the right seqno at once cut the outage to
1.2 s, and ten retries before backing off to 0.8 s.

## The last way out

A gateway that answered one ping a second failed the check of four misses in 0.6 s, and the only border withdrew its route while
the provider still carried everything. Unanswered pings are a guess; a lost carrier or route is a fact.

| Option | Why not, or why |
|---|---|
| Withdraw, and announce again if no other default comes | That is still an outage on a guess, of as long as the wait. |
| Uplinks publish their health, and a doubted one withdraws only if another is well | Costs traffic at every link that comes up, and cannot see a stock router's default. |
| **Announce a doubted uplink at a metric above any real path** | Chosen. Babel already does the rest, and it costs nothing at rest. |

The doubted router must itself prefer a neighbour's route, or the routers behind it would be stuck with it. So its own announcement became one
candidate among the others, which is safe because leaving by one's own uplink can never loop. A route at such a metric counts as starved, so that its
seqno request goes at once, as it did after a retraction.

Replies to phones count as answers. That alone would leave a rationing gateway doubted all night, when phones are quiet, and the alert would ring. So
the patience is twice the median gap of the last five answers. The mean would not do: one outage would make the next slow to notice.

## What a border announces

A border that starts announces nothing until it has caught up, since answers come back through it. One whose provider does not answer, or that another outranks, announces a metric of 32,768,
and itself takes any feasible route below that. If both hold, it announces nothing. A router that is stopping adds 16,384, so its neighbours keep using it until they have another way.
A stock router's default route is a second origin.

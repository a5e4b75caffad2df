# Flows without a sure exit

Four of the explorer's failures had three causes. Each is now a `found-*` scenario. The figures are failures in 20 seeds, with all three fixes together; none was measured alone.

| Scenario | Before | After |
|---|---|---|
| `call-begins-while-its-only-border-is-paused` | 20 | 0 |
| `call-hangs-in-a-mesh-that-never-had-a-border` | 20 | 0 |
| `call-follows-the-default-route-at-a-merge` | 8 | 0 |
| `download-crosses-to-where-its-lease-expired` | 20 | 0 |

The options that lost were judged on paper.

## A flow that nobody ended

The first two. An open flow with no exit was taken never to have worked, but it may have: along a trail, or at another router. And the kernel adds flows in silence, so one that began after the last border was lost was never judged at all.

While a router has no way out, it now looks at its sets every 5 s, and such a flow has the same 35 s as any other. It stays open meanwhile, since the trail may still work.

## The default route at a merge

Two links were mended at once. A call with no exit followed the default route's trail to one border, and 50 ms later the new route to the other.

| Option | Verdict |
|---|---|
| Drop flows with no exit | A cut looks like a stopped daemon whose kernel forwards, and there they work. |
| Bind them to the last best border | A socket that was first used in the outage would hang for up to 35 s after a merge with another border. |
| **Wrap them toward it, and bind them when borders return** | Chosen. It is given a second to follow the first that does. |

If that border let the flow out and is heard of over a second after another, the flow still moves.
All borders announce the default route as one origin, so only its lasting for a second with none in reach shows that it leads through a stock router. That is seen at a sweep, so such a route can go unused for up to 10 s.

## A SYN taken for a connection

The lease's expiry, which named the case, played no part. A SYN left by one border, the phone crossed a split before the answer, and its second SYN opened the connection by another. When it came back, its old router handed over the first exit.

Borders already marked a flow of which they had seen only the SYN. Now every set does, and the mark is handed over. Such a record is dropped if its exit is lost, or if some border is out of reach and the SYN came over 2 s before the phone did.

The price: in a split, a phone that is off the air for over 2 s in mid-handshake, and gets the repeated answer before it repeats its SYN, may have that connection wait and be ended.

## What the explorer still finds

Of 1,000 seeds with `--exits`, the same eight failed before and after, all on `connection_kept`. Six were shrunk. Five of those have a router that has restarted or lost power while a border is out of reach.
In the sixth, a phone whose call is waiting visits a third fragment. Its router cannot tell that from a visit to the call's border, so it counts afresh (`call-waits-afresh-after-a-visit-beyond-a-split`).

## The rules that resulted

While no border is in reach, new IPv4 flows still take the last best one for 3 to 8 s, since the routers between may only be restarting.
Later ones have no exit yet, but are sent only toward that border, unless a stock Babel router offers a default route. When a border comes into reach, the others get a second to follow, and such a flow takes the one that has let it out, or else the best.
After 35 to 40 s with no way out, it is ended too.

A phone that has been disconnected, or has paused in the test for a call, may be beyond a split. So its next unknown flow goes to the daemon, and waits if that is restarting.

A border that has rebooted, or has a new address, resets the TCP connections whose translation it has lost, when a segment comes again after a pause of about 2 s.

The flows of an overflow are less safe in a fault than others:

- If its exit is lost, those of UDP move after 1 s. Those of TCP move if a new connection finds no place.
- If the old router is lost too, they take the border whose overflow was used last.

# Resets after two faults

Four resets were known after [borders began to speak first](border-speaks-first.md). Three were bugs, and one is a limit. The figures are failures in 301 seeds, with all the fixes together.
Options that lost were judged on paper.

| Scenario | Before | After |
|---|---|---|
| `found-waiting-call-meets-a-rivals-flow-at-a-merge` | 3 | 0 |
| `rivals-call-from-one-port-at-a-merge`, written once the cause was known | 297 | 0 |
| `found-call-waits-where-every-router-loses-its-disk` | 301 | 0 |
| `found-call-from-a-borrowed-address-crosses-to-a-lone-restarting-border` | 301 | 0 |
| `call-begun-across-a-split-returns-to-a-restarting-router` (41 seeds) | 41 | 0 |

## A rival's flow

At a merge, a duplicate's loser took the winner's location, which the winner's router took back in the same turn. It counted that as a roam from the loser's router, got no set from there, and asked the borders.
The loser's border named the loser's flow, from the same address and port. Any exit replaced that of a flow which was waiting, so it moved. The old ration on questions had hidden this.

Two rules end it. A rival's location that is outbid at once is no roam. And a border's word fills gaps: it overrules neither the old router, nor, once the search is over, an exit that is in use.
A MAC address in every wrapping would let borders tell rivals apart, for six more bytes in each packet. Without it, a phone whose old router is dead can still be given its rival's exit.
That is an open bug: `quiet-call-gets-its-rivals-exit` breaks on 20 seeds of 20, and on none without the rival. Its extra flows make sure that the two phones share a port.

## A waiting flow is evidence

A call waited for a border beyond a split, whose name its router never knew. Then every router on that side lost its memory, and the new daemon, knowing one border, stopped wrapping.
The first guess was that disks must name the borders. But the disks were lost too, and the kernel still had the flow. A flow that waits with no exit now keeps its router wrapping, as one that names a lost exit always did.

## A phone that may be away

The borrowed address that named this case played no part, nor did any disk. A call crossed a split for 0.84 s, too short to prove itself, and its pause was taken to show a new flow. The set became complete.
When the phone came back the daemon was restarting, so the kernel alone gave the call the nearest exit.

| Option | Verdict |
|---|---|
| Prove a call sooner | Only moves the bound, and hangs more new flows. |
| While any border is out of reach, the kernel takes no datagram for new | Covers every return. But some border is nearly always off, so every restart would hold up every phone's new UDP flows. |
| **The same, only for a phone that seems to be away** | Chosen. It has been disconnected, or has fallen silent in the test for a call. Its next unknown packet or arrival ends that. |

A phone that leaves with neither sign is still `call-returns-to-a-paused-router`.

## What the explorer found next

With `--exits` and up to 24 routers, 10 seeds of 1,000 failed before those fixes, and 9 after. These were bugs. Each failed on 21 seeds of 21, and now on none.

| Scenario, after `found-` | Cause | Rule |
|---|---|---|
| `download-waits-while-its-side-of-a-split-reboots`, and `call-crosses-to-an-empty-disk-after-a-power-cut` from another run | A router that started in a split guessed at absent borders from how many of its disk's routers were missing. A fifth was too few, and it told no neighbour. | The disk names the borders. Each becomes a lost standing, which is flooded like any other. The guess is gone. |
| `call-outruns-the-news-of-a-split` | A router that could reach no border called an empty set complete, and handed it on as all. The next had not yet heard of the split. | A set that the old router never vouched for is not handed on as all until a call has had time to show itself. |
| `download-returns-to-where-its-syn-had-waited` | A router that had never had a border kept counting while the phone connected elsewhere. | It counts afresh, as others do. |
| `download-waits-afresh-after-a-disconnection` | A visit of 2.3 s to the border's side hid between TCP's repeats. | A phone that was disconnected and given up counts afresh. |

Without the disconnection, the last is a limit (`download-is-ended-after-an-unseen-visit-to-its-border`). Had the phone spent those seconds on this side, its connection would have to be ended by 62.5 s. With the visit, it must last until 65.3 s.

Of 2,000 seeds, ten then broke `connection_kept`. Read from their shrunk files, all are stated limits: three quiet flows, three fragments that had not heard of the border, two returns to a stopped daemon, and two walks into a third fragment.

## A silent border is a limit

In `quiet-call-leaves-a-dead-router-while-its-border-is-paused`, the call has only ever crossed the link between the dead router and the paused one.
`new-call-after-a-dead-router-beside-a-paused-border` has the same faults and the same roam, but its call begins a second after the roam. Every running daemon has seen the same of both calls: one datagram.
The second must work in 2 s, and the first must wait for as long as the pause lasts.

The paused border's kernel does know, so two ways to use it were weighed.

| Option | Verdict |
|---|---|
| Send a guess to each silent border | The earlier entry's idea, and wrong. The packet gets out, but its answer goes to the dead router, since no daemon has moved the route. So the new router learns nothing, and must still choose. |
| Let the border's kernel answer questions | It has no key, so both the question and the answer could be forged. It would help only for the 10 s of a trail, and not behind full links. Not built. |

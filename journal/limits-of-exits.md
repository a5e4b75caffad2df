# What no router can know about a connection

Each row is two histories in which all the routers of one fragment see the same packets at the same times, and `connection_kept` asks for opposite things. A model wrote them.
Those that a second reader has not accepted stay among the known issues.

| Case | One history | Its twin | What a router does |
|---|---|---|---|
| An unanswered flow's border is lost (`AHandshakeLeavesABorderThatHasJustDied`) | The cut comes just before the first datagram reaches the border. The flow is new, and must work by another in 2 s. | It comes just after, and before the answer. The server has seen the address, which must be kept for 30 s. | It waits, since a move cannot be undone. If it is the provider that fails, it moves. |
| An unanswered flow began with no border in reach (`unanswered-flow-leaves-by-a-paused-border`) | Its datagrams were lost on the way to a dead border. It must work 2 s after another comes into reach. | That border's daemon was only paused, and its kernel let them out. | It moves, since this twin is by far the rarer. |
| A waiting phone is silent for over 2 s (`wait-begins-again-after-a-gap`) | Its border is dead, and it was off the air. It must be told by 40 s. | Its border is cut off, and it spent that time at the border's own access point. Its 30 s begin again. | The wait begins again. |
| A stream is heard from the moment of a roam, while a border is out of reach | It is new, and must work in 2 s. | The phone came by way of that border's access point, where the stream began. It must be kept for 30 s. | It waits. |

The last twin needs only a gap in the phone's packets that is long enough for an association and one datagram, which every hard handover has. The third could be told apart for TCP, whose numbers show progress, but not for datagrams.

A second reader (a model) accepts only the third.

| Case | Verdict |
|---|---|
| An unanswered flow's border is lost | No limit. A flow that has had no answer in its first moments is no call yet, and may move in both histories. It already does when its provider is doubted, as a SYN does. |
| It began with no border in reach | Not shown. A paused daemon's kernel answers its neighbours, and a dead one's does not. |
| A waiting phone is silent | A limit, for TCP too, which need not have sent anything during its visit. |
| A stream at a roam | No limit if the last router had the phone under 2 s before, and the border has been gone for 30 s. So short a visit does not count as reach, and the stream may go at once in both. |

[The first](bugs/new-flows-stick-to-a-dead-provider.md#a-border-that-has-just-died) and [the last](bugs/new-stream-waits-for-a-border-that-is-off.md) have since been mended as that reader said.
The lab now lets an unanswered flow move if its exit failed in its first 2 s. For that reason alone, `unanswered-flow-leaves-by-a-paused-border` and the first two scenarios below now hold. Their flows move as before.

## More flows that move

No limit has been accepted for these, so they are known issues. The explorer found the first three, whose packets were not traced.

| Scenario | From | Seeds that fail | Likely cause |
|---|---|---|---|
| `provider-dies-as-a-new-flows-router-restarts` | `--exits --most-routers 12`, 911172 | 20 of 20, and none with anchored routes | No answer has come back, so the flow may leave a provider that is in doubt. |
| `provider-dies-under-a-new-flow-at-a-merge` | 2003684 | 10 of 300 with plain routes. Unshrunk, it fails with anchored ones too. | The same |
| `call-between-borders-that-never-met` | `--exits --most-routers 12`, 910329 | 10 of 20 | The router knows the phone and only one border, so nothing tells of a split. |
| `quiet-call-returns-to-a-paused-router` | What [the test of rhythm](returns-rivals-and-strangers.md#a-return-to-a-stopped-daemon) leaves open | 20 of 20, and none without the pause | With no layer 2 update, the kernel takes a quiet call for new. |

The unreported return had left the known issues in f0b7bfcc with no fix. Its [other form](browsing-phones.md#ten-minutes), a call that sends before its ARP request, has no test.

## Borders that have never met

A second reader (a model) has since accepted this one as a limit.

| Case | One history | Its twin | What a router does |
|---|---|---|---|
| `call-between-borders-that-never-met` | A border has never heard of any other. Its phone is off the air for 3 s, and begins a stream as it returns. That must work in 2 s. | The phone spent those seconds at another border, where the stream began. It must be kept for 30 s. | It goes at once. Otherwise every district with one border would hold such streams. |

## A fixed port, long after a loss

The phones tester (a model) saw a new socket wait 36 s, over three minutes after its phone's border and router had both died. A second reader (a model) agrees that it is a limit.

| One history | Its twin | What a router does |
|---|---|---|
| A phone with a call leaves, and its router and border die. Minutes later it joins another router, and opens a socket with the same port. That must work in 2 s. | They were only cut off, and the phone stayed with them and kept its call, until it walked across just now. The call must be kept for 30 s. | It waits (`KeepsALostBordersCopyUntilItsPhoneHasBeenOnThisSideForAFlowsLife`), since a move cannot be undone. |

## After a blackout

A second reader (a model) accepts these two for 0.6's exits.

| Case | One history | Its twin | What a router does |
|---|---|---|---|
| `upload-from-an-unknown-border-meets-a-rebooted-router` | The router has just booted, and knows the phone's lease. The connection has hung since the power failed, and must be ended within 40 s of that. | The phone spent that time at a border that nobody here has heard of, and is owed 30 s from now. | In its first 30 s, it resets a connection that no border claims for 10 s. |
| A stranded flow pauses for over 2 s, at a radio that sends no layer 2 update | The phone stood still, and must be told by 40 s. | It went unreported to its exit and back. | The wait begins again. |

That reader refused two more. A listener that is never told has no twin that asks for the opposite, and a note on disk could mend it.
And when a call goes back to a border whose one answer never came, the phone's router could have known that. The promise asks for that return, though, so it stays.

0.7 [takes the other side](a-borders-word.md#the-wait) of the first: the connection has its whole wait.

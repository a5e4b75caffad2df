# System tests that failed by chance

Several runs of `.ci/run` in a row each failed one or two different system tests. The stage was then run five times, 16 tests
at once, on 32 cores that other work kept at a load of 90 to 310. Two of the causes were the router's.

| Run | Passed | Failed by chance | Failed from a stale, missing or half-made build |
|---|---|---|---|
| 1 | 633 | The narrow link (2), the rebooted border, 255 tunnels | 2 |
| 2 | 641 | The narrow link (2), 255 tunnels | 0 |
| 3 | 645 | The lost exit | 0 |
| 4 | 647 | None | 2, one of them a botched first fix for the lost exit |
| 5 | 657 | None | 3 |

Runs 3 to 5 left out the 255 tunnels, which then passed once alone.

## A phone with no lease for 30 s

It was seen once, with the router under strace, and the log had only the traceback. That test then passed 489 times.

A UDP checksum that comes to zero is sent as 0xffff (RFC 768). busybox's udhcpc compares the field with its own sum, and drops the packet.
It keeps its transaction id, and the router repeats the same offer, so every repeat is dropped too. One new lease in 65,535 meets this.
A test that makes up such a sum with the resolver's address gave the same symptom: 31 offers, and no request in 30 s.

The router now sends the zero, which in IPv4 means that there is no checksum. Varying a spare byte would keep the checksum, but takes more code.
Nothing proves that this was the failure that was seen. A disk that stalled for 30 s would look the same, and would now show in the log.
Other guesses were a race with the newcomer's arc, which the 489 runs did not bear out, and a full neighbour table, which never came near its limit.

## A call whose exit is lost was never told

The test failed 2 times in 36. The program on the access link steers a packet, and leaves unusual ones to the hub's, which steers it again.
The first removed the ended UDP flow, so the second sent the datagram by another exit, and no "port unreachable".
The test passed because the server refused it. It failed when the datagram was held as an old call's, which happens for 0.5 s after a phone asks for its gateway.
The simulator steers once, and so could not show it.

Only the hub's program now removes the flow. With a silent server, the test failed 3 times in 3 before the fix, and passed 20 in 20 after it.

## The tests' own

| Cause | How it was known | Change |
|---|---|---|
| A question or signal came before a daemon listened. | The traceback | The rig waits before the first one. Waiting in `start()` would have made routers that start together start in turn. |
| The narrow link: an advertisement gave the phone the new MTU, so its long ping never left. | A pause of 20 s failed it twice in two, and neither time after the change | The phone ignores that option. |
| The rebooted border took 4 s to start. A reset takes two segments, and TCP's next came after 12 s and 25 s. | Its uptime and counters | The 15 s begin once the daemon has started. |
| 256 daemons that start together hold the kernel's lock on all interfaces. | A probe waited up to 2.4 s for it, and otherwise mostly 0.1 s or less. Many tests allow 2 to 5 s. | That test runs after the others, which took 86 s at a load of 100. |
| Five checks came just after an admission or a choice of exit, which had yet to spread. | By eye | They wait for it. |

The JUnit file leaves out pytest's sections, so a failure's logs never reached the output of `./test`. They now go as properties.

## One seed, two scenarios

GCC evaluates arguments from the right, and Clang from the left, and 23 of the explorer's calls drew in two. They now draw in GCC's order.
For 200 seeds of each of the six mixes, both compilers print what GCC printed before. `generate` already agreed, in 24 trials.

## A deliberate break that only dice caught

`ack_before_saving` shows only if an ACK leaves in the few milliseconds before a power cut. `power-cut` has a join every 20 ms, and caught it on 12 seeds of 20, so a change of the wire lost it.
`power-cut-among-acks` has one every millisecond. It catches the break on all 20, and holds on all 20 without it. `power-cut` stays as it was.

## A full pool after a power cut

The audit once found a phone unserved for 7 s after a blackout, with four addresses that it took for free. Their leases had ended at 133.6 s, the power went at 139.2, and they were granted again at 153.3.
One router had last written its file at 133.2, for an ACK. A file's clock resumes from its last entry, so at 142.9 it brought them back with 10.4 s to run, as the manual says.

The audit had stopped a rest's clock at the cut, which no disk knows of. It now stops it at the oldest of the routers' last ACKs.

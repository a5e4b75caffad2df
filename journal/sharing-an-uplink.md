# Sharing an uplink by phone

**Problem.** With fast radios the provider is the narrow place. On a line of 10 Mbit/s, a phone with 32 BBR connections took 9,270 kbit/s and left another 220.

**Chosen.** With `uplink_kbps`, the border sends phones' packets round a veth pair, whose entrance has a link's outlets and HTB classes, at 92% of the rate.
The mesh's own programs serve both ends, so nothing more is loaded.

| Option | Why it lost (by reasoning; none was built) |
|---|---|
| HTB on the uplink | It cannot hold downloads, and would replace the operator's own queue. |
| `ifb` | It gives a packet back past the filters, and at the uplink the phone is not yet known. |
| Drops alone, with no queue | What is dropped has already used the line, and BBR ignores it. |
| Sorting in `hub_out` | Its stack is at Linux's limit. |

## What it took for BBR

Real daemons and kernels, a token bucket of 10 Mbit/s with a queue of 100 ms, and no other delay, for want of `netem`. One or two runs each, in kbit/s.

| Build | 32 connections | One | When |
|---|---|---|---|
| A link's rule, with CUBIC | 4,440 | 4,340 | 3 to 9 s |
| The same with BBR | 8,020 | 1,070 | 3 to 9 s |
| And drops of 2.3% at most | 7,490 | 1,340 | 3 to 9 s |
| Smaller windows alone | 6,520 to 7,120 | 1,910 to 2,190 | after 30 s |
| Windows, and drops of 2.3% at most | 4,540 to 4,560 | 4,020 to 4,270 | from 7 s, or from 19 s |
| Windows, and 0.8% at most | 4,250 to 4,260 | 4,290 to 4,370 | from 11 s; but 6,900 and 1,920 in a third run |
| And a backlog stands until a packet has none (eight runs) | 4,130 to 4,550 | 4,140 to 4,390 | from 6 s |

Each drop let BBR send another packet, so the provider's queue stayed full, and the other phone waited there. What the phone has in flight must wait in our queue instead, and only a small window makes it fit.
At first each queued packet flagged one acknowledgement, as on a link. Among losses, many a round then ended on an unflagged one, which is the likely reason that windows fell so slowly.
Uploads with CUBIC got 1,770 and 1,780 of 4,000.

The queue hides a full provider from the handshakes that [spread connections](borders-by-load.md), so its wait is added to theirs.

**A restart forgets the windows.** All 32 then open at once, and with CUBIC the shares were up to 2.8 times apart for 4 s, in eight runs. While the cap on drops held for such connections too, that was up to 5.4 times and 6 s, so it now holds only where a window can fall.
With BBR they stay apart until those connections end. The next daemon would have to ask for each window, as it does for bindings.

**What is left.** A sender that ignores losses and has no window to lower, as QUIC with BBR, can still fill the provider's queue. So can a phone with a hundred such TCP connections. Neither was run.

**Under load.** On a machine with twice as much work as cores, the test with BBR once gave 1.253 times. On a quiet one, twelve runs gave 1.00 to 1.02. These tests now run alone, with the same limits.

## When the machine is stopped

The test with BBR failed 3 times in 6 within three minutes in which the machine's host took 4 to 11 of its 32 cores. In the next minutes it held 20 times in 20, as did the build of 454b8996.
That the host was the cause is inferred from this alone. A measurement of shares is now void, whatever it shows, if the host took over 5% of the processors.

## What does not wait in the queue

Neither the LAN's traffic nor IPv6 fragments from the internet do. After a restart, connections that were open are slowed only by losses, which BBR ignores.

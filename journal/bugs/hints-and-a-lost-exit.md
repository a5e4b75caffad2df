# A hint waited for the wrong exit

A datagram flow with a hint waits 4 s for an exit that has stopped without a word.

**A hint from an earlier visit waited too** (`--exits --most-routers 16` 1041130). The phone left, its call moved at the next router, and it came back after a second. The old hint then sent it to the lost border for 2.2 s.
A router now awaits no border that was already silent as the phone came (`call-returns-to-a-router-that-awaits-its-lost-border`).

The first try awaited none that had *stopped* by then. A call can begin at a border whose daemon has stopped, and it then moved (`call-stays-while-restarts-cut-its-border-off`).

**A hint that had begun to tour again did not wait.** A flow tours again when a border joins its stops, as one does when its exit comes and goes. If the exit was lost once more before the receipt, the call moved.
It now waits for the last exit that it had, until that denies it (`call-stays-as-every-link-to-its-border-turns-thin-and-slow`, which fails on none of 300 seeds).

## Still open

| Test | Trace |
|---|---|
| `call-with-no-hint-moves-as-its-border-seems-lost` (seed 2000746) | The phone roams as the way to its border fails for a second. The new router has no hint, and takes the call for a new flow after half a second of probes. The old router could send its hint, but a storm would then cost a letter for each roam near the cut. |
| `one-way-call-goes-back-to-a-border-that-never-carried-it` (seed 2000861) | By its plans, the flow's first datagrams went to a border whose provider was dead, and the rest to another. With no answer at either, the older would win once it is back. The bindings were not read. |
| `call-begins-by-two-borders-at-a-merge-with-a-duplicate` (seed 2010474) | A call begins as three fragments merge, and its phone shares its address with another. The router hears of the far border 0.1 s before the near one, and the call stays there. It fails on 5 seeds of 30, and is not traced further. |

## With no border in sight

**A call that began by a trail moved** (seed 2400666). While two routers restarted, the phone's router knew no border, and its packets followed the default route's trail. No list named the border that they reached.
The first border to come back therefore opened the call again. For 5 s after that, tours now take in the nearest others too (`call-that-began-by-a-trail-stays`).

**A stranded call was never ended** (seed 2400764), in a dual-stack district at a router that had never heard of a border. Its empty plan equalled the blank that it replaced, and so never reached the kernel (`dual-stack-call-at-a-router-with-no-border-is-ended`).

## A denial that was not its exit's

A connection was reset 5 s after its provider failed, just after a roam (seed 2500038). By reading, its first tour left the lost border out, its hint then came from the last router, and the tour's denial was taken for that border's own.
**It is still open** (`connection-is-reset-at-a-roam-as-its-provider-fails`, 9 seeds of 81). To count a denial only while the exit serves took that to none, but a listener was then not told by a border that had lost power, and so it was taken back. The hint must say whether the exit itself denied the flow, or a tour that took it in.

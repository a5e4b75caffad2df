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
The hint had one flag for whether its last segment had been to the exit, and an earlier segment's receipt was read against it.

| Option | Result |
|---|---|
| Count a denial only while the exit serves | No seed failed, but a listener was not told by a border that had lost power. It was taken back. |
| The segment's wrapping says that it goes to the confirmed exit, and the receipt repeats that | Chosen, and the flag went. `connection-is-reset-at-a-roam-as-its-provider-fails` failed on 8 seeds of 100, and now on none of 300. |

By reading, the flag had a second race: a straight segment's denial that came after the next had begun its tour ended the connection, though another border might yet claim it.

## A restart forgot an awaited border

A call moved as its router restarted (seed 9101226). Its border had been silent for half a second, so the last plan had it only as awaited, and the list that named it had not been published.
The new daemon asked only for the plan's stops. It now takes the awaited borders too (`call-stays-as-its-router-restarts-while-awaiting-its-border`: 20 seeds of 150 before, and none after).

## IPv6 stayed with a paused border

A provider failed, and its border's daemon paused before it had noticed (seed 9102846). That kernel answered probes, so the border stayed live, and IPv6 was lost for up to 30 s beside a border that worked.
The 30 s are there for translated flows, which cannot move. Any other now leaves a border with no daemon, if the best border's provider works.
`ipv6-leaves-a-border-that-pauses-as-its-provider-fails` failed on 25 seeds of 60, and `border-pauses-as-its-provider-fails` on 6. Neither fails now.

## A SYN that nobody answered named an exit

With one border, a hint counted as confirmed from its SYN on, which spares each connection a wrapped packet. A phone sent SYNs to a dead provider, opened that connection beyond a split, and came back (seed 9105457).
The first border's denial then passed for the exit's, and reset a connection that was owed 30 s. The hint is now confirmed by the segment that follows the SYN, if that comes within 2 s.
`unanswered-syn-names-no-exit` failed on 11 seeds of 20, and now on none of 100. Confirming at the SYN-ACK was not tried, since a phone that has just left never gets that.

## A restarting border was blamed for another's death

Probes of a border with no daemon go by the best border. When that one died they fell silent, and the restarting border, which had never been out of reach, was taken to have lost its uplink. So its calls moved at once (seed 9107817).
A kernel that has answered had a way out, so its later silence is now unexplained, and a flow with a hint waits. `call-stays-at-a-restarting-border-as-another-dies` failed on 14 seeds of 100, and now on none.

## A reset that was the lab's

In seed 9111379 a stale hint ended an upload that had gone on elsewhere. The lab's phone answered the prod with sequence number 0, so the router saw no progress. It now sends its next number, as real stacks do.

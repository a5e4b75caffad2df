# A record of real daemons during the work on storms

A tester (a model), who wrote none of the router, ran [the audit](../tests/audit/promises.md) on fresh seeds while stamps, local roams, hails and
keepalives were landing, from 63a6ed2c to cf2147a1. The machine had other work, with a load of 30 to 150 on 32 cores. Runs of 454b8996
told old faults from new. The tester read a sample of each check's findings, and not all of them.

No daemon crashed, no fragment granted an address twice, no loop lasted 1 s, and no guard or order failed.

## New faults

Both needed `--load 4 --acts crawl crawl crawl`: 680 residents, and daemons that run for a sixth of the time.

**A local roam was lost for 6.6 s.** Its handover gave up after a second, trusting a flood that no longer came, and its location spread for
only two or three hops. Seeds 939002 and 941002 had about seven such phones, and 454b8996 had none. An unanswered roam is now flooded,
and 941002 then lost no probe. Why roams of five and six hops counted as local was not found.

**Phones' bytes were read as routers' messages** (834be6bc, seed 943002). With no restart or cut, the table's clock jumped from 76 to about 530.
Routers retired each other's locations, and standing phones lost packets for up to 7 s. Every router also saved 0x42 as the pool's former sizes,
and so gave the first 62 addresses a /26 mask. No pool can have had a size of 2, which pointed to a misread message.
A replay had read its socket into the buffer that held the mesh packet, after its MAC was checked. 09c28534 copies the messages first, and has a test.

In two pairs of those runs, more renewals took over 4 s: 14 and 9, against 4 and 3 of about 4,200. New phones waited over 10 s
46 and 45 times, against 42 and 11. New phones lost their first packets less often.
In three later runs no new phone waited that long.

## Old faults

| What | Cause |
|---|---|
| A lost connection hangs for 42 s or more. One border's reboot is enough. | The phone stood at that border, and leaves before TCP tries again. The wait begins at the next router. It now has an expected failure. |
| A phone from beyond a split gets no flows that the internet opens, until it renews. | It seems that the border goes on naming a squatter that had used the address. It now has an expected failure. |
| A prefix outlasts its lease by the length of a power cut. | A [stated limit](../docs/promises.md#limits). |
| Flows lose single packets in `jam`. | By their times, full queues and the change of the links' rate. Not compared with 454b8996. |

The audit still reports a SYN that a second border repeats, and a tentative lease for a released or contested address, which the promises allow.
It also reported far tables that named a clone's other router for 4 s, since taking a route back counted as a local roam.

## Other trials, which found nothing

- Eight phones with real kernels walked a ladder of 20 routers, mostly in steps of under 6 s. The routers under and behind them were cut off, killed,
  paused and wiped, or came back with clocks up to 65,536 ticks ahead. In about 2,500 roams and 110 faults the longest gap was 0.6 s, or 1.2 s with 10% loss on each link.
- Datagrams of the sizes round each limit crossed links of 1,280, 1,400 and 1,500 bytes, in both families, before and after a roam.

## The operator's jobs

These were done from the manual, with the programs of the Debian package, and through a restart, a split and a power cut. `report`, `show`, `find` and
`/targets` were right, and `uplink_kbps` shared a line to within 1%. The map was only fetched, and `top` had no radios to read.
[Three wrong answers](bugs/desk-answers.md) of `history`, `set` and a reload were fixed. The first fix of `set` refused a value for a border that was off, which was fixed too.
No setting cut a router off for good. `history` can still name a phone for a connection of the border's own that its server refused at once.

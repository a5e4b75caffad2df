# Why Babel is written here

The alternative was to run babeld or BIRD beside the daemon, and hand it host routes through the kernel. We did not build
that. These needs decided it:

- **Timers.** Noticing a dead link in 400 ms at 30% loss takes unicast probes: Hellos alone gave 421 false alarms an hour
  ([failure detection](failure-detection.md)).
- **Shared packets.** A frame costs 106 bytes before it carries anything. The table's messages ride with the Hellos, under
  one MAC, and a busy router sends no packet just for a Hello.
- **One view of each neighbour.** Host routes are ordered by what the next hop has installed, so the table must learn of a
  lost neighbour in the same step as the routes do.
- **The simulator** runs the same code in virtual time, which a second process would rule out.

The wire stays standard, so babeld, BIRD and tshark check our reading of the RFCs in `test_babel_interop.py`.

## Where it departs from the usual practice

| Usual | Here | Why |
|---|---|---|
| Multicast updates, repeated every 16 s | Unicast, acknowledged, never repeated | 60,000 routes are 960 kB a dump. With 30,000 routes at rest, a test holds the link under 1%. |
| One seqno for a router | One for each prefix | A request for one phone would make news of every phone at that router. |
| A router-id that lasts | A new one at each start | A forgotten seqno cannot leave the routes unfeasible. |
| An unfeasible update may unselect its route | It never does, while the origin is the same | Traffic keeps flowing while a new seqno is fetched, which is what makes a clean stop lossless. |

Without a periodic refresh, a reordered update would be wrong for ever. So batches are numbered, in the Acknowledgment
Request's opaque field, and an overtaken one is dropped.

## What plain mode costs

Unicast makes each roam cost a packet and an acknowledgment on every link. On `day` with 60 routers for 40 s in the
simulator, the busiest link's control share was 15.1% in plain mode and 2.3% in anchored mode, and handover p99 was 42 ms
against 28 ms. Multicast updates would send fewer packets, but lose 30% of them on a bad link. They were not tried.

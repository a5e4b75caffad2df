# The lease file

## The problem

Each ACK needs a sync on two routers. An ordinary day has 63 grants and renewals a second, so one 4 kB page for each
sync comes to 36 MB a router a day, against a budget of 50.

## Options

Bytes written for each synced record, over 2,000 commits to a table of 200 rows (SQLite 3.40, `synchronous=full`,
counted from `/proc/self/io`). SQLite was measured by itself and never built into the router.

| Store | Bytes a commit | A day |
|---|---|---|
| SQLite, rollback journal | 16,928 | about 150 MB |
| SQLite, write-ahead log | 4,139, which touch two pages since frames are not aligned | about 72 MB |
| **Append-only file** | 33, which touch one page | 33.8 MB, measured on a full-size `day` in the simulator |

SQLite's log also needs shared writable mappings, which JFFS2 refuses. And a file that the core only appends to can be
torn by the simulator at any byte.

## Choices within it

- A router writes only what it granted or witnessed, about 200 entries. The whole table on every disk would cost 600 times
  the wear. After a power cut the district puts the table together again from 1,200 small files.
- A witness is asked one at a time. Asking two at once would hide a lost packet, for half as much wear again.
- Releases ride with the next write. Losing one only reserves an address for longer. Revocations did too, until a power cut
  brought back a firm loser in a fragment too small to revoke it again. They are rare, so each now gets a sync.
- The file has its own clock, which moves only when something is written. A router with no phones would then recall long-gone
  leases, so it rewrites the file once they have expired.
- The first write after a start replaces the file. That is simpler than finding where a torn tail begins. It appends only if that fails.

[store-framing.md](store-framing.md) covers the checksums.

## When the file is written

Requests that arrive together share a sync. Other routers' claims in its arc ride with the next write, and wait 30 s at most; endings wait 5 s, and the lease of a phone that has arrived 0.25 s, unless the file has it. A write that takes 2 s shows in `status`. One that takes 5 s has failed, or 10 s if it replaces the file, which takes two syncs. So does each save until the disk answers. A record whose write failed is dropped, and the file is tried again every 10 s. The file is replaced atomically at the first write after a start or a failure, when the ring changes, and when most of it is spent. If that fails, as with no room for a second copy, what is new is appended instead, `disk_cramped` says so, and the next write tries again.

## The disk in 0.6

If saving takes 2.5 s, a phone that is reconnecting is told the time that its lease has left on two disks. That is 30 s at most where the router cannot know it: the lease is from before its start, or its own disk has not taken it. The file is replaced when most of it
is spent. If there is no room for that, it goes on growing, and `disk_cramped` says so. If an append fails too, the
leases that phones are waiting for are tried alone. The history, the table's copy and an update's bundle all give way to
this file.

Power may come back to only a part of a district, so each router also keeps a copy of the whole
table. A lease, renewal or ending is written to it at once after a quiet spell, and while they keep coming,
within 4.25 s of its stamp but no more often than every 2 s, or at once if a router goes out of reach. It waits for any save, and takes one turn of a slow disk in eight at most.
So a side that loses power may lack other routers' leases of its last seconds, until the merge. Before a router is ready, it takes from its copy what the lease files in reach lacked. It then publishes those
records from its own seat onward, so the routers share that work: 2,048 a second among them, and at least 64 each. With no room for the copy, `status` shows a fault.

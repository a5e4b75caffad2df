# What a small router pays before any phone comes

In `ferry` on 15 daemons with 300 phones, the lab's largest router took 12.3 MB, against 7.7 in 0.4.0. **Most of that regression remains, and most of it is a border's.**
The first guesses were the heap and the program. But `smaps` and the maps' `memlock` showed that RSS had hardly grown:

| kB | 0.4.0, either kind | A lamppost | A border |
|---|---|---|---|
| RSS | 6,704 | 6,852 | 6,924 |
| Buckets for routers' ids | | 513 | 513 |
| Buckets for hosted flows and their ends | | 256 | 256 |
| Buckets for flows let out | | | 1,280 |
| `windows`, which is preallocated | | | 1,920 |
| `Tables` | 140 | 328 | 328 |
| BPF programs | 88 | 256 | 256 |

Even without preallocation, a hash map takes 16 bytes for each entry that it might hold.

## What each change gained alone

Each build ran three times, beside the others.

| Change | Gain at every router | Cost |
|---|---|---|
| Routers' ids are in 4,096 rows of four, in `Tables`. A trie takes those whose row is full, so the bound stays. | 449 kB | By arithmetic, about 7% of 10,000 routers are in the trie, whose time was not measured. Of 1,200, hardly any are. |
| An assertion keeps its function's short name | 135 kB | A failure no longer shows template arguments. |
| An absent file throws no exception, so the tables for unwinding are not read at the start | About 330 kB | One more system call for each such read. The first real error reads those pages after all, and a kernel that is short of memory could have dropped them anyway. |

After each in turn, the largest router took 11.8, 11.7, and 11.3 to 11.4 MB. Nothing was run at full size.
In `packet_cost.py`, passing on a small wrapped packet took 2,786, 2,746 and 2,314 ns with the hash map, and 2,357, 2,369 and 2,366 with the rows. The machine was busy, and that is within its noise.

## Worked out, and not built

| Option | Gain | Why not |
|---|---|---|
| Buckets for 16,384 of a border's sets, and a trie for the rest | 768 kB | The busiest borders would walk a deep trie for each packet. |
| Rows of `windows`, made when first needed | 1.8 MB at first | Nothing removes a window, so real traffic would soon make every row. Only the lab would gain. |
| `windows` as a plain array of rows | About 1 MB | A full row would forget a connection before 16,384 were open. |
| Tries for `tcp_ends` and `bans` | 256 kB | Both are read for each packet, the second once anybody is banned. |

With 60,000 leases and 4,800 phones on 16 routers, one lamppost's heap was 8.4 MB, and the largest router took 18.4 after the first change.
Each had granted some 3,700 leases, which [overstates a district's](table-memory.md). That heap was not taken apart.

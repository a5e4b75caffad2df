# Commands on a full table

Forty daemons ran `arrivals` with 2,000 leases, and again with 60,000. Each time is the best of three, on a busy machine.

| | 2,000 leases | 60,000 | 60,000, after |
|---|---|---|---|
| `status`, the daemon's ms | 1 | 4 | 3 |
| `routes`, the daemon's ms | 0.4 | 0.7 | 0.6 |
| `leases`: ms of the daemon, and of `tidemeshctl` | 20; 30 | 570; 770 | 200; 590 |
| `--json leases`: the same | 19; 30 | 580; 1,030 | 200; 430 |
| Peak MB of `tidemeshctl`: the table, and JSON | under 17 | **174; 340** | under 30; under 70 |
| DHCP, median ms | 43 | 48 | 49 |

The worst gap was `leases`, which no lamppost had the memory to run. `tidemeshctl` kept every line as a tree of JSON. It now prints JSON as it comes, and keeps only the table's text.
So a daemon that ends in the middle leaves half an array, with an exit status of 1. The daemon writes each lease straight to text. The peaks after the change are bounds, since they include the measuring script.

On the full table, a quarter of the new phones had to repeat their request, before and after. The warm-up had just given each router 1,500 leases, and the routers said that their limit on claims was reached.
The simulator's p99 for the same scenario was 42 ms.

A daemon with an empty disk enters its loop after 0.35 s, of which 0.25 s is the kernel's verifier. A start with a full table's copy was not timed.

# The event loop: wake-ups are the cost

## The problem

The first run of 1,200 daemons filled 32 cores and was void. The profile was flat. Each daemon woke about 205 times a
second, nearly always for a neighbour's multicast, and each wake-up cost about 80 µs, because 1,200 processes leave one
another's caches cold. No function was worth tuning. The number of wake-ups had to fall.

## What was tried

The first loop (`2f21bdf`) was the plain one: epoll with a precise timeout, `recvmmsg`, and a poll of the core after each
wake-up. It batches only when it is already late.

Most multicasts can wait: Hellos, and batches of news that the receiver will hold for its own next batch anyway. A
handover cannot, but it is unicast. Route repair cannot either, and it is multicast, so the receiver alone cannot
choose. The sender now marks routine packets by traffic class, and socket filters steer them to a second socket that is
not in epoll. The daemon reads it at every wake-up, and sleeps at most 25 ms.

Four rules were compared in the mesh's own benchmark, with 500 routers and 480 roams a second:

| Routine packets wait | Wake-ups a second | p99 time for news to spread |
|---|---|---|
| Never | 187 | 950 ms |
| Up to 20 ms after the last wake-up | 84 | 1,055 ms |
| Up to 50 ms | 60 | 1,225 ms |
| Up to 50 ms, but packets over 450 bytes wake | 70 | 1,060 ms |

The budget was about 100, so 25 ms with no rule for size is enough. The first idea was to sleep until this router's own
next batch, which seemed free. It is not: a large batch is passed on at once, and that halves the time to spread.

The simulator models the wait too. On `storm` with 200 routers and 6,000 phones, before and after (`4e5788f`):

| | Before | After |
|---|---|---|
| Handover p99 | 29.9 ms | 30.2 ms |
| Lease known everywhere, max | 439 ms | 618 ms |
| Reroute p99 | 450 ms | 450 ms |
| Control share | 8.9% | 9.3% |

With real processes, on a 50-router ferry, `perf stat` counted 55 wake-ups and 145 system calls a second in each daemon,
and 0.58% of a core. Half of that was in the kernel, and the largest item of our own was `malloc`, at 4%.

At full size (`d596d4e`), 1,200 daemons on `ferry` then woke 96 times a second each, and took 10.3 cores in place of 23.
`storm` still filled the machine just after its cut. At 200 routers, the daemons' CPU rose 2.5 times in the four seconds
after the faults began, and the rise was in wake-ups and multicast delivery. Netlink, the first suspect, was 0.3% of the
run.

## Other choices

- **Routine packets are read first,** since an urgent one may name an anchor that an earlier batch defined.
- **A second port** would have spared the kernel a copy of each multicast, but a firewall that opens only 6696 would
  then break the mesh. Both sockets share the port.
- **Syncs run on a thread.** A slow flash chip can take longer than a neighbour waits for a Hello.
- **Events for `monitor` ride on other wake-ups,** up to 90 ms late. The first version sent them only once a turn, and a
  lab run lost some. One turn of catching up can make thousands, so they are now also sent whenever 16 kB has gathered.

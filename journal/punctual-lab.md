# Keeping the lab punctual on a full machine

**The problem.** Most runs on 1,200 real daemons were void, so nobody could tell whether the promises held. The aim was valid runs, half the lab's cost for a frame, and a shorter warm-up.
**The lab is now punctual, but no run was valid, and a frame costs what it did.**

Each row is one run on 32 virtual cores of a Zen 3, under Linux 6.18, with `--reroute-probes 0`. Only the third and fourth shared a machine, so the other rows show a direction and not a size.

| Run | Lab | Frames late: p99, worst, ms | A daemon's longest wait in a second, ms | Cores: daemons, lab | `roam_reached` broken |
|---|---|---|---|---|---|
| `storm --seed 7101`; the host took 2 to 5 cores until second 20 | 8104e03c | 83, 758 | 987 | 15.6, 7.1 | 340 |
| The same, on a quiet host | 0b7525ff | 3.1, 39 | 1,243 | 15.2, 7.8 | 8,184 |
| The same | 270128a5 | 2.2, 15 | 986 | 11.9, 6.4 | 1,187 |
| The same with 0.4.0's daemon, and no NAT | 270128a5 | 2.1, 17 | 941 | 10.4, 6.3 | 0 |
| The same with today's daemon, and `--tail 3` | d5eb4384 | 2.2, 12 | 957 | 11.1, 6.5 | 1,404 |
| `arrivals --seed 7102` | 461a1585 | 2.5, 12 | 786 | 15.0, 6.9 | 5 |

The limits are 5, 100 and 500 ms. A `churn` was stopped after 320 s, and a `rush` on a busy host after 270 s, both without a report. The storm's losses have [their own entry](bugs/storm-on-a-full-machine.md#with-nat).

## Lateness

The guess was that one thread had too many frames. It had not: since it has been measured, the busiest has taken 61% of a core in its worst second.

The threads that carry frames were real-time, but shared locks with the 1,200 caretakers, which queued behind the daemons: each mailbox's, the heap's, and the memory map's.
That was found by reading, and not traced. In a pinned run the caretakers are now real-time too, one step lower, and the heap never shrinks. The two were not measured apart, nor apart from the quieter host.
False alarms about neighbours fell from 649 to 16, and pauses from 1,032 to none.

The daemons' helper threads take the machine's one routing lock, so they now get the greatest weight (270128a5). Its gain is not shown, since that run's machine was also a fifth faster.
Samples of `wchan` still put about 100 threads in that lock's queue during the burst, and none under 0.4.0. Its holder was not found.

What still voids a storm is work. No core is idle for 4 s under 0.4.0, or for 6 s now, and the lab has about a quarter of them.

## The cost of a frame

It is 30 to 37 µs on the Zen 3, ticks included. With no phones, the lab already takes 12% of each core. This is `churn` with 120 routers on four busy cores of a Zen 5, at 18 µs:

| Part of the carriers' time | Share, about |
|---|---|
| The router's own kernel receives and forwards, inside `write` | 50% |
| Links, phones and the heap | 27% |
| The rest of `write` | 11% |
| `read` | 6% |
| `epoll_wait` | 2 to 4% |

So to halve it, the lab's own part would have to cost nothing. Batching by io_uring would save only entries to the kernel, and a longer tick is less exact. Neither was built.

## The warm-up

All daemons used to be verified at once. They were ready after 122 s, on the busy host, and a third of the machine stood idle in second 15. Each core now starts one at a time.
The machine then stayed full, and fell quiet after 62 s. Admitting the residents takes 84 s more, and leaves only about 4 cores idle, so its rate stays.

# A quiet router sleeps from Hello to Hello

## The problem

With nobody roaming, a daemon of 0.4.0 (81da8e1) took 4.6 ms of a processor each second, and woke 57 times. Five Hellos need about 0.35 ms and five wake-ups. The target was a third of 0.4.0's time. **It was missed:** a router with no traffic now takes 58%.

A trace showed two kinds of wake-up that did nothing.

- The daemon never slept longer than 50 ms, in case a [routine multicast](event-loop.md) was waiting. In a quiet district those are all bare Hellos.
- Each chore had a timer of its own: the table's sweep, the digest, the ping and the search for hostapd, and two looks at the state files.

It also showed a wrong guess. The lab's "idle" is not idle: its background and stay probes go one way, and so raise 3 to 5 of the kernel's alarms a second at each router. An alarm that leads to a probe is three wake-ups. With no phones, 0.4.0 wakes 36 times a second.

## What was done

**A. No looking while news is rare.** A sender already woke its neighbours for each batch while it had few to send. The receiver now keeps the same token bucket for each neighbour (`mesh::Rarity`), with a margin of two batches. It looks every 50 ms only while some neighbour's next batch may be routine. The wire is unchanged.

**B. Chores share the Hello's wake-up.** A chore is done at the first wake-up in the 200 ms *before* its deadline. Letting timers run late would save as much, but would lengthen every stated bound, such as the time to notice a dead hostapd.

**C. A turn no longer visits the state files,** which it looked up by path, one by one.

## What each gained

These are 24 real daemons for each build, with the topology of `churn` and no phones, for 8.5 s. All builds ran at once on the same four cores of a crowded machine. The time is all threads' `schedstat`. The seeds are 21, 22 and 23.

| Build | ms a second | Wake-ups: the loop; other threads |
|---|---|---|
| 0.4.0 | 2.65, 2.78, 2.63 | 31.2; 4.7 |
| a43bf0c7 | 2.73, 2.59, 2.67 | 29.6; 2.6 |
| With A | 1.93, 1.81, 1.88 | 16.6; 2.6 |
| And B | 1.64, 1.53, 1.59 | 11.5; 2.1 |
| And C | 1.63, 1.46, 1.56 | 11.5; 2.1 |

So A gains 30%, then B 15%, and C 2%, which is within the noise. B was not run without A. The final build (cc788610), on a busier machine and seeds 24 to 26:

| Build | ms a second | Wake-ups of the loop | Frames sent |
|---|---|---|---|
| 0.4.0 | 3.29, 3.51, 3.24 | 32.1 | 7.3 |
| **cc788610** | 1.91, 2.05, 1.96 | 12.5 | 7.3 |
| The same, with `kHelloInterval` and `kLongestSleep` at half a second | 1.28, 1.36, 1.32 | 7.4 | 3.4 |

The gain shrinks as soon as there is work. With 50 phones a router and the lab's probes, on seeds 31 and 32, in ms a second:

| | 0.4.0 | a43bf0c7 | With A to C |
|---|---|---|---|
| No roams | 4.9, 5.0 | 5.3, 4.8 | 3.9, 4.2 |
| Three roams a second at each router | 11.3, 10.7 | 12.7, 12.1 | 11.9, 10.0 |

A gains nothing once neighbours send over three batches a second. Renewals alone should reach that at about 5,000 phones.

## What it cost

In the simulator, `day --routers 100 --seconds 300` held every promise on seeds 41, 42 and 43:

| | Before | After |
|---|---|---|
| Every roam, p99 | 20.5, 21.6, 23.6 ms | 21.0, 20.6, 19.5 ms |
| Every roam, p99.9, of 2,050 | 118, 98, 73 ms | 141, 98, 69 ms |
| Reroute, p99; the median is 60 ms in all | 120, 100, 100 ms | 120, 110, 100 ms |
| Lease known everywhere, at most | 589, 633, 585 ms | 593, 661, 687 ms |
| Neighbours lost to 747 fades | 0 | 0 |

`storm --routers 100 --phones 100 --seconds 60` has little news, so its routers are asleep when the faults come. Its slowest reroutes on seeds 44 to 46 went from 160, 70 and 90 ms to 120, 70 and 90.

Whatever a quiet router learns only from a routine multicast may now wait 200 ms in place of 50. That is a lone routine change of route, a link that has come back, or the loss of a rare batch that went by multicast. The pacer may also see the start of a download that much later.

## What went wrong

- **Sleep hid lateness.** A router that reads packets late gives its neighbours longer to answer. The first version allowed every Hello the whole 200 ms, so a router that was held up for 180 ms did not know, and `RoutersThatAllRunLateKeepTheirLinksAndStillNoticeADeath` lost links. Lateness now counts from when the router meant to wake. On 200 seeds that test then fails 3 times, and twice with the old allowance.
- **Two things relied on the 50 ms without saying so.** The socket of copies for the [replay](replay.md) would overflow in a download, and changes that wait for the netlink thread go only at the next turn. Each now asks for its own wake-up.

## What is left

The daemon is still four to six times above the floor. Of its 12 wake-ups, 5.3 are Hellos. The rest are hostapd's answer, threads that end, digests, and probes after lost Hellos.

The profile is flat. Half is the kernel: 13% to send, 12% to sleep and wake, 7% to read. No function of ours has 1.5%. A wake-up went from 85 to 135 µs on average, since the ones that went were the cheapest.

| Not taken | Why |
|---|---|
| Hellos every 500 ms on idle links | It reaches 39% of 0.4.0, as above. But a dead idle link would first be probed after 1,020 ms in place of 420, and the rule against loops after a restart needs it given up within a second. |
| `inotify` in place of looks at files | All other threads together take 11%, and some of that is the look at the kernel. A user has 128 instances by default, and the lab runs 1,200 daemons. |
| A third socket, so that routine news wakes a sleeper and Hellos do not | Every multicast would be copied once more, on busy routers too. |

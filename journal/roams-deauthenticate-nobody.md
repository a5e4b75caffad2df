# A roam deauthenticates nobody

## The problem

Since [0.5.0](silent-phones.md), a router that lost a phone's route probed it for 0.3 s and then deauthenticated it. That cleared hostapd's
stale entry, and made a sleeper that was really there associate again. It was thought free wherever the phone was not. But it was sent at
every roam, so it met every phone that came back just then, and the later the router, the wider that moment.

Three tests were expected to fail for it, and both the lab and the audit allowed it. A `churn` on starved daemons broke `address_kept` 225 times.
The simulator shows the same with `generate churn --routers 40 --phones 2000 --peak-rate 1500 --slow 100 --seconds 30`, which has 22,790 roams.

## The options

| Rule | Commands sent | Phones thrown off |
|---|---|---|
| 0.5.1 | 14,897 | 339 |
| Compare the sightings' ages. Deauthenticate only in a tie, or if the other router is out of reach. | 100 | 2 |
| And a tie counts only if its answer came within 0.7 s, at a router whose timers were on time | 0 to 24, on four seeds | 0 or 1 |
| In place of that, no finding counts that is 2 s overdue | 21 to 32 | 0 |
| And no recall by a router that has been 0.3 s late in the last 10 s | 0 | 0 |
| **Only that last rule** | 0 to 3 | 0 |

A limit on the finding's age failed `found-clock-lags-over-slow-hops`, where a round trip takes 2.2 s with no router late.

Under overload the ties were hundreds of milliseconds wide, and both routers' probes went unanswered since the phone was at a third by then.
Routers also dropped out of reach for seconds. Neither differs from the real thing at the router that asks, except by its own lateness.

Never to deauthenticate was weighed, and not built. A sleeper whose two visits are closer than a message's delay would then be lost half of the time.
To take the route from a router that is out of reach was not built either: its daemon may only be restarting, while its kernel still delivers.

## Why ages

A version is a tick of 0.25 s, by a clock that lags. [0.4.0's contests](bugs/sleeper-flits-across-an-uneven-path.md) compared ages too, but dated the answer at the middle of the
round trip, so on an uneven path each router found itself the later. Now a message's age is counted back from its *arrival*. That gives a time which the
sender's sighting cannot be later than, whatever the delay. A router takes the route only if its own is later still, so two can never both be right.

The asked router probes too. An awake phone's answer then makes one sighting later by the whole wait, so only sleepers tie.
A phone whose last frame was a DHCP request answers no probe, so it has the 5 s in which it repeats that.

The first version allowed a whole retry timeout for the clock's lag before it trusted a version. Stalls swell that, and the run above asked 8,636 questions. With the cap of 1 s it asks 1,947.

A version is not the time of a sighting in three cases, and each always asks: it outbid a rival's, the sighting was half a lease ago, or it was before the clock began.

## The cost

- hostapd keeps a stale entry for five minutes, and reports no return meanwhile. Linux's radios send a layer 2 update, so generated scenarios and the audit's radios now do too.
  With a radio that sends none, a silent return waits for the phone's first frame: 1.05 s for the lab's Linux phone, and a sleeper's whole sleep.
- WPA3 and OWE put a listed phone off for a second. hostapd's `assoc_sa_query_max_timeout` shortens that, and weakens the check, so it is left to the operator.
- A restart now finds stale entries in the list. They are dated by `connected_time`, which the lab's and the audit's access points had not renewed at a return. hostapd does,
  except for a return by 802.11r, as a radio test showed. Such stations count as undated. `inactive_msec` is no substitute: the phone's radio acknowledged the old
  access point's probes from beside the next one, so both showed 2.8 s.

## What is left

These two histories look the same to both routers. A sleeper joins A, and B 1 ms later; or B, and then A. Messages take 5 ms, and may take 1 ms one way and 9 the other.
Whichever router keeps the route, in one of them the phone has no packets until it wakes, unless it is made to associate again.
The same holds when the other router is gone, and the version is within its error.

## Late routers, and lists that date nothing

Only a visit that is shorter than a message's way between them needs a recall,
or one of under 2 s that only hostapd's lists show. With 802.11r the lists date nothing, so a sleeper that came while no daemon ran is recalled.

A router's own lateness never counts against a phone. It judges a silence only when no frame or report waits to be read,
or when it has read a second past the deadline. After a stall it probes again. While it catches up it takes no route, but ends one that its table bars. After a restart it goes on hosting the
last daemon's phones with no word from them, unless the table places them elsewhere.

# A change that cut off every phone passed

**Found by** two testers (models), on real daemons, and by a reviewer (a model). Each change was judged by itself, and not as the router would run it.

| How it showed | Cause | Fix |
|---|---|---|
| An update dropped `portal_prefixes` beside a page from `set`. Every router served no phones, and `update` exited 0. | A trial left out all standing faults, and the misfit is one. | A new misfit ends the trial at once. |
| A switch grew the pool over a resolver from `set`. | `--stage` only warned. | It refuses. |
| `set` signed `dns=1.1.1.1`, with no brackets. | While it was checked it had no time, so an earlier value hid it. | Each value is checked with no rival, and a portal's keys also under each known router's name. |
| A wrong `nat=false` was kept, since its trial came while the modem was off. | Nothing could get worse. | A value passes only if the uplink works from the trial's start to its end. So must an update that changes the uplink's keys. |
| The same was kept while another value did not fit. A restart also lost all other values then. | A misfit left out every value. | Each key that fits is taken. |
| A failed value was tried again with each later one, and took it down. | All shared one trial. | Each order has its own. |
| `set` said nothing of routers that refused it. | It asked none. | It asks them all, and exits 1 if one has refused. |

| Rejected | Why |
|---|---|
| No trial while the uplink is down | The value may be what mends it, as `uplink_check` can. One that does gets a second 10 s. |
| A trial for each key | Two keys may mend the uplink only together. |
| `set` waits for the trials' verdicts | A trial may have to wait for a provider. `set` names the routers that are still trying. |

At first an update needed IPv4 to work, so a border with only IPv6 stopped a sound one, as another tester (a model) found. Only `nat` needs that, for updates as for `set` (`AnUplinkWithOnlyIpv6VouchesForAllItsSettingsButNat`).

**Cost.** `set` takes one or two more waves. A border whose provider is down takes no value for its uplink until a minute after that is back, and goes back from an update that changes one.
An update whose program alone breaks an uplink that is down still passes.

**Tests.** `SettingTrialsTest.*`, and nine in `test_set.py`, such as `test_an_update_that_does_not_fit_what_was_set_stops_at_its_first_router`.

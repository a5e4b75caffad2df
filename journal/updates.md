# One command updates the district

## The problem

An update was a loop over SSH. In a trial with ten lampposts, 1.35 MB took 156 s, crossed the first link ten times, and cut a download from 1,863 to 554 kbit/s.
That is about five hours for 1,200 routers, by inference. The target was 2 MB to 1,200 simulated routers in 10 minutes, with no longer handover gap.

## Decisions

Only the chosen designs were built. The others lost by argument.

| Question | Chosen | Others |
|---|---|---|
| Who installs? | The daemon unpacks the program into `state_dir`, and the installed program hands over to it. The way back is then a rename, made by a program that is known to work. | A root helper that runs dpkg or opkg would update the whole package. But it lets the network past the unit's sandbox, needs the old package for the way back, and can be left half done by a power cut. |
| Reuse hold and switch? | No. The hand-over comes first, so a hold sees the update's program as the installed one. | A hold begins with a link in `/etc`, where the service may not write, and it freezes the settings. |
| Settings | Keys that override the router's own file | One whole file cannot serve routers with different interfaces. |
| Bundles of settings alone? | No: each bundle says everything, so a router that missed three needs only the last. | Differences would make routers keep and serve every bundle. |
| Trusting a part | Each 16 KiB block ends with the next one's digest. That costs 0.2%, and one block of memory. | With one digest for the file, a router either passes on what it has not checked, or each hop waits 84 s for all of it. A list of digests takes 4 kB, and so a transfer of its own. |
| Transport | The operator's channels, one piece at a time | TCP between neighbours needs an open port, and the simulator could not run it. |
| Who opens a wave? | The router that was given the bundle, by surveys | Timers take silence for consent, and a bad update may silence a router. Following a neighbour that has passed takes one trial for each hop. |
| Where the waves are kept | In the offers | A record would be a second path that could be ahead of the manifest. |

A tenth of 2 Mbit/s carries 2 MiB in 84 s, and 4% in 210 s. Each hop adds a block's time, 0.7 to 1.6 s. The share never falls to nothing, since a download fills any link for as long as it lasts.

## Measurements

`bench/alternatives/bundle-in-the-simulator.patch` gives router 0 a bundle of 2 MiB. It measures the spreading, and not the restarts or the cost of hashing.

On `generate rush --phones 6000 --seconds 420 --seed 31`, half of the 1,200 routers had it after 104 s, and **all after 183 s**. Each fetched exactly 2 MiB, and every promise held.
The handover gap over the whole run was 10.1 ms at the median and 40.1 ms at p99. Control traffic, which includes the bundle, took 20% of a link, where the steady target is 15%.
That is one run, with a tenth of the usual phones, and it was not repeated without the bundle.

A real daemon that fetched and passed on 2.1 MB went from 6,932 to 6,964 kB at its peak.

`generate rush --routers 100` lasts 50 s, and the bundle spreads for nearly all of that. Every promise held in each run.

| Seed | Handover gap's median, without and with | Its p99 | Mean download, kbit/s |
|---|---|---|---|
| 31 | 8.2, 8.3 ms | 35.3, 33.4 ms | 647, 633 |
| 32 | 9.1, 9.3 ms | 36.7, 34.4 ms | 619, 520 |
| 33 | 8.2, 8.3 ms | 26.4, 27.5 ms | 815, 798 |

## What went wrong

The test of refusals passed, but took 84 s. A router that is given a bundle stops serving while it checks it, and so forgot what a neighbour had asked for.
The neighbour waited 15 s and then shunned it for a minute. A router that has forgotten now says so in its next offer.

## A router that missed an update, when a later one has stopped

Routers passed on only the latest bundle, so such a router kept its old program and settings. Now a bundle that reaches wave 3 is *proven*, and gets a second name by a hard link.
While the latest has stopped, a second spreader serves and fetches that file, and a router that runs something older installs it, with the usual trial. It is fetched before the stopped one, so that a link still gives only one share.

The desk tester (a model) found the same harm while a bundle only waits, as for a lead that cannot run it: a new router had no portal. So that now holds until the latest reaches wave 3 (`test_a_new_router_gets_the_last_update_while_a_later_one_is_stuck`).

It costs room for a second bundle while an update is under way. A router that lacks room for a live update drops it, and fetches it again if that update stops.

Only this was built. Having the one spreader go back would break the rule that serials only rise, and needs a record of every stopped bundle. Keeping whatever a router has installed
would spread, with no waves, a bundle that only the lead had tried.

## The files of an update

One release starts the next, so these names in `state_dir/update` must last:

| Name | Holds |
|---|---|
| `bundle`, `waves` | The latest bundle, or its start; how far it may be installed |
| `proven` | The last bundle that reached wave 3 |
| `next/`, `trial/`, `current/`, `previous/`, `failed/` | An update that is unpacked, on trial, in use, replaced, or given up. Each step is a rename. |
| In those: `tidemeshd`, `settings.toml`, `note` | The update; its serial, its trial's length, and the ailments and services from before it. Once it has passed, the services are those of that moment. |
| `passed` | It was `started`. Its program obeys `TIDEMESH_UPDATE`, which names the update that a process runs, and reports a sound start. |
| `replaces`, `started`, `why` | The installed program's CRC-32; the trial's boots since its last clean stop, one a line; why it failed |
| `passed-cold` | It has also been judged after a boot. |

## When a stand-in runs

A stand-in is tried for up to 3 minutes, and then the update again. If the router is alone with both, it compares them each hour. A hold puts each step off until `--release`.
A trial of under a minute shortens these times in proportion, to no less than a sixth. A stand-in that must refuse the update's settings serves no phones.
Until an update reaches wave 3, a router that is new or returns still gets the last one that did. If a bundle of an earlier release was
signed before the router's package was installed, the router takes only its settings, and `update` says so.

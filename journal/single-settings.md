# Changing one setting

## The problem

In a trial of 0.5.1, two changed lines took a bundle of 2.3 MB, a restart of all 13 routers and five minutes. A bundle
could not address some routers only, and no command printed the settings in force.

## What was built

`set` signs one record for each pair of key and pattern, of the kind that bundles already use. `lease_s=1800` for all
routers is one record with 23 bytes of value and 64 of signature. `settings` is a part of the answer to `show`, so neither
adds a message. A router that has no news compares two numbers and a time in each turn.

## Options

| Choice | Taken | Rejected, and why |
|---|---|---|
| The unit | One key for one pattern | One text for the district: of two orders in a split, one would be lost whole. |
| Precedence | The narrowest pattern, then the later | Only the later: a new default for the district would wipe out each exception. |
| Who makes the record | `tidemeshctl` | The router drafts it, as for a ban: the signer would have to check the draft, which is more code than making it. |
| Undoing | A trial of 10 s, judged as an update's is | A standing rule, "drop what was set while cut off": every failure of a provider would then change settings across the district. |
| A power cut during a trial | The setting is not saved until it has passed, so the router starts without it and tries it anew | Saving the trial's state: one more file, for the same outcome. |

A trial cannot tell its own harm from a fault that comes in the same 10 s. So a router tries four times, and a sound
setting is lost only if all four meet a new fault. A bad one costs 40 s of service in all, and again after each start.

## Not done

- Nothing was measured at 1,200 routers. `set` costs one survey and one flooded record, and `settings` what `show` does.
- At first `set` did not wait for routers to confirm. [Now it does](bugs/bad-change-passes.md).
- The SSID and the mesh's password belong to hostapd and wpa_supplicant, and are out of its reach.

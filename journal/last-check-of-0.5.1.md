# The last check of 0.5.1

The daemon's last change is f02bd669. The testers were models that wrote none of it. A model that had written some ran the audit, the fresh clone and the timings. **The check is not clean:** the latest testers found new bugs, which are in the README's known issues.

| What | Result | Not done |
|---|---|---|
| The earlier testers' 303 scripts on real daemons | 294 held. Three show known issues, three were [replaced](replaced-cases.md), and two hold once their own harness is mended. | One needs an older kernel. |
| A record under faults, against every promise | Ten runs of a tester's own checker and four recordings showed no lost lease, double grant, lasting loop or crash. Its other scripts found five bugs, of which two were fixed. | It ran on 9499eae6, before the last fixes. |
| The short audit on the last daemon | Of 20 routed runs, 13 held and seven met only [a known issue](bugs/audit-beside-busy-stages.md). | The acts `update`, `restore` and `revoke` ran earlier, and `revoke` meets a known issue on two seeds of three. |
| [The explorer](explorer.md) | 49 of 50,900 fresh seeds failed. One showed duplicate addresses, and two a short lease that ran out. | The other 49,100 seeds. Four failures were not traced. |
| Ten fuzzers on fresh seeds | Nothing | `store` and `mesh` made only a few thousand runs. |
| `./demo`, `boot` and `openwrt` in a fresh clone | They passed. | `timing`. `arm64` passed before the last three changes to the daemon. |
| The update from 0.5.0 under traffic and faults, and the way back | No connection was reset, and no lease or order lost. | |
| `state_dir` of all four released formats | Each opened, in place and by `restore`. | It ran on 9499eae6. |
| `storm` and `rush` beside 0.5.0 | [Both are slower.](cost-of-0.5.1.md#a-storm-on-1200-real-daemons) | `storm` ran on d652164d. |

## Leads that nobody traced

- A trial of 0.5.0 beneath a late disk once stuck until a reboot.
- `restore` once called a backup damaged after a power cut.
- One daemon's restart in a triangle once dropped packets for its whole absence.
- Two brief loops to cloned phones, and four awake phones that were deauthenticated, three of them with plain routes.

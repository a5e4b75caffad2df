# Switches that are off by default

Each has a comment where it is declared, with what it gains, why it is off and when to turn it on. Most name the journal
entry of their own design. These have none, and none of them has been measured.

| Switch | Why it is off |
|---|---|
| `metrics_listen` | The port has no login, and a lamppost should listen on nothing that its operator did not ask for. |
| `log_movements` | The log would hold each phone's walk through the district. |
| `TIDEMESH_WERROR`, `TIDEMESH_SANITIZE` | They are for developers, and `./test` sets them. |

Options that only choose an output or name one action are not switches of this kind: `--json`, `--quiet`, `--print`,
the lab's `--trace-*`, `switch --force`, and the model's starting states.

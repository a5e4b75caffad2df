# The control socket's requests

[The manual](../docs/control.md) covers `tidemeshctl`. This is all that the socket behind it takes and gives in 0.5.

It is a Unix stream socket that only the daemon's user can open. Send one line, such as `{"command":"status"}`. The
answer is one JSON object a line, then `{"end":true}`, and the daemon closes the connection. A bad request gets
`{"error":"cause"}` instead, with `"failed":true` if the fault is the disk's. `src/commands/json.hpp` converts the objects to and from the core's types.

| Request | Lines |
|---|---|
| `status` | One: `id`, `name`, `address` (for management), `way_out` (`working`, `doubtful` or `none`: the worse of the next two), `way_out_ipv4`, `way_out_ipv6` (null without `ipv6`), `exit_ipv4` and `exit_ipv6` (null, or the `id` and `name` of the border for new connections), `known_borders`, `working_borders`, `uplink_state`, `carries`, `pool_size`, `held`, `switch_on_trial`, `staged`, `state_dir`, `settings_checksum` (of the file and keys in use), `bans`, `admissions`, `history_error`, `uptime_s`, `ready`, `routers`, `known_routers`, `neighbours`, `leases`, `phones`, `conflicts`, `behind`, `disk_error`, `faults` (sentences on what the operator must mend), `counters`, `version`, `pool`, `routes`, `forwarding`, `uplink` (null if there is none), `interfaces` (`name`, `role`, `up`), `hostapd` (`path`, `attached`; `problem`, which is empty if there is none; and [`neighbours`](../docs/phones.md#less-time-off-the-air), null if it takes none) |
| `neighbours` | `at` (a next hop), `router`, `up`, `tidemesh`, `rxcost`, `txcost`, `cost`, `silent_s`, `note`, `traffic` (toward it, with `sent_bytes` and `dropped_bytes` since the link came up), [`features`](../docs/mesh.md) |
| `routes` | `prefix` (null for a route to a router), `router`, `seqno`, `metric`, `via` (a next hop or null) |
| `leases`, with an optional `"sample"` as for events | `address`, `phone`, `state`, `holder`, `granted` (the generation), `renewed`, `remaining_s`, `renewal_remaining_s` (of the record with those stamps), `location` |
| `find`, with `"what"`: an IPv4 address, IPv6 address or MAC | The matching lines of `leases`. With `"exits": true` each also has `exits`, which is null unless the phone's router says within 1 s that it delivers. |
| `conflicts` | `kind` (`address` or `clone`), `address`, `winner`, `loser`, `settled`, `age_s` |
| `routers` | `id`, `name`, `state` (`up` or `unheard`), `since`, `last_seen`, `address`, `shares_id`; and, null unless it answered, `version`, `keys`, `staged`, `ready`, `phones`, `disk` (`ok` or `failing`), `uplink`, `carries`, `enrolled`, `public_key` (until it is), `exit` and `exit_name` (for new IPv4 connections), and `update` (null, or `label`, `serial`, `wave`, `stopped`, `leads`, `step`, `percent`, `reason`) |
| `update`, with the number `"given"` of a file in `state_dir/update/given` | One: `label` |
| `topology` | The parts of a NetJSON NetworkGraph: one `graph`, then a `node` or `link` on each line |
| `trace`, with `"what"` as for `find` | `hop`, `id`, `name`, `outcome`, `next`, `next_name`, `cost`, `traffic`, `holds_back`, `address`, `phone`. One that delivers also has `exits`, and `way_out` and `way_back`, which are lists of such lines. |
| `history`, with `"what"`, and an optional `"time"` and `"until"` | One: `what`, `time`, `until`, `searched_until`, `leases`, `gaps` (`from`, `until`, `reason`), `routers` (`reached`, `known`) and `clock`. The last two are null if nothing was recorded then |
| `switch`, with `"what"`: the label, and an optional `"force"` | One, which counts routers: `switching`, `left_behind`, `down` |
| `bans` | `phone`, `note` |
| `ban`, with `"what"` and an optional `"note"`; `unban` and `forget`, with `"what"` | None, but one with `already` from `ban` if only the note has changed |
| `ban`, `unban` or `switch`, with `"signer"`, which is [the operator's key](../docs/keys.md) | One, with `drafts`: packed records in hex, to be signed. Nothing changes. |
| `records`, with `"signer"` | `record`, for each lasting one |
| `signed`, with `"signer"` and `"records"` | None. It ends once they are saved, or at once with `"more":true`. |
| `admit`, with `"what"` and an optional `"length"`; `unadmit`, with `"what"` | One: `phone`, `remaining_s`, `saved` |
| `captive`, with `"what"` | One, as in RFC 8908 |
| `admissions` | `phone`, `remaining_s` |
| `metrics` | One: `text`, in Prometheus's format |
| `monitor` | Events, with no end |

- A next hop is `{"interface": 0, "name": "mesh0", "address": "fe80::1"}`. The number is the place in the `mesh` list.
- `state` is `firm`, `tentative`, `revoked` or `declined`. `holder` means live and not beaten by a rival.
- `location` is null, or has `router`, `version`, `age_s` (since this router learnt it), `here` and `via`.
- A router's full id looks like `0a1b2c.55d1e0a9f3`. The part before the dot is the same after a restart, and is all that
  `routers`, `topology` and `trace` give.
- Each `router` comes with `router_name`, which is null if it is not known. With `"names": true` in the request, the daemon
  first asks the district for any that it lacks. `tidemeshctl` adds that when it prints a table.
- `uplink_state` and a router's `uplink` are null, `down`, `doubtful`, `working` or `ipv4_only`.
- `outcome` is `forwards`, `delivers`, `banned`, `phone_gone`, `no_route`, `unknown_phone`, `loop`, `no_answer` or `stock_neighbour`; on the way out, also `leaves` or `no_way_out`.
- Each of a phone's `exits` has `id`, `name`, `connections`, `takes_new` and `lost`. The busiest comes first, and 16 are listed at most.
- `carries` is null but at a border, where it has `phones`, `connections`, `kbps_in` and `kbps_out`, all some seconds old.
- In `topology`, a node's `properties` are its line of `routers` and its `location`, with `uplink` as true or false and the
  word in `uplink_state`. A link's `cost` is its ETX: the expected attempts for a frame and its answer. It is 4096 for a link
  that failed in the last hour. `link_quality` and `neighbor_link_quality` are the shares of frames that `source` and
  `target` hear on the air. `from_source` and `from_target` are each end's `traffic`, or null if the link is down or that end did not answer.
- `traffic` is null but on a link to a tidemesh router. It has [`state`](../docs/capacity.md) (`clear`, `full` or `overloaded`), `kbps`, `wait_ms`, and `load` and `dropped` from 0 to 1.
- Each of [the history's](../docs/operating.md) `leases` has `when`, `address`, `phone` (null if unknown), `kind` (`lease`, `lost_lease`, `saved_lease` or `route_only`), `from`, `until`, `began` and `ended` (false where
  the record stops short of that), `granted` (null unless it was heard of late), `clock` and `clock_moved_s`. `clock` is `synchronised`, `set`, `unchecked` or `changed_later`.
- Times are RFC 3339, in UTC, by the clock of the router that you ask.
- A long list is made a page at a time while the router runs, so it is not one instant's picture.
- `monitor` takes an optional `"kinds"` and `"sample"`. Its first line is `{"monitoring":true,"t":…,"id":…,"ready":…}`, and events come in batches, up to 100 ms after their `t`.
  With `"sample": N`, events of leases and locations are sent only for addresses that, as 32-bit numbers, divide by N.

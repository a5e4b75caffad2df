# 802.11k neighbours

**Problem.** A handover takes about 10 ms, but a phone that must scan every channel first is off the air for far longer.
With `rrm_neighbor_report=1` and 0.4.0, hostapd's list of neighbours was empty. These choices were made by reading hostapd's source and by argument; the losers were not built.
The time that a real phone saves was not measured, since simulated radios have no airtime.

| Question | Chosen | Others, and why not |
|---|---|---|
| Which routers | Where phones went, with each roam weighing 1/64; then the nearest by route | Mesh neighbours alone miss two lampposts that share a corner but no link, and name the far end of a cable. Roams alone give the first phones nothing. Positions are optional. |
| How radios become known | Asked of each such router, once | A flooded record would put 1,200 routers' radios in each, to use six. |
| The router's own radio | Read from `STATUS` | hostapd makes an entry for itself only if its file turns reports on, so the default would not work. |
| Which entries may be removed | Those of our shape: one subelement, the preference. [That was too many](bugs/neighbour-added-by-hand.md). | Removing all would undo the operator's own. Remembering ours fails at a restart. |
| Telling answers apart | Each run is between `STATUS` and `PING` | A bare `FAIL` or `UNKNOWN COMMAND` would be taken for the answer to a listing of stations. A second socket would need its own file and its own retries. |

hostapd reports the newest entry first, so a changed list is written whole, last entry first. What was learnt is not saved: one roam teaches it again.

**What failed.** The first radio test changed one router's channel by restarting its hostapd. The phone's report showed the new channel within 3 s, but two other routers' simulated access points went down too. The cause was not found. The likeliest is that the rig's hostapds share a process id, by which the kernel knows an access point's owner. The test now starts that router on its own channel.

## The rules

The report has up to four radios each of six routers, and then this router's other radios. Only those with the same SSID are in it.
First come the routers that phones have lately gone to from here, the commonest first. The nearest by route fill the rest, and are all that a daemon has when it starts.

- A router that is out of reach leaves the list in about 6 s. A change of channel reaches it in about 30 s.
- A reload of hostapd turns the report off for up to 30 s, and beacons no longer offer it. `rrm_neighbor_report=1` in hostapd's file avoids both.
- We had believed that beacons offer the report once a station has joined. They did not, and only probe responses did. A phone whose scan heard a beacon last then associated without 802.11k, and
  the radio test failed in 9 runs of 32. The daemon now sends `UPDATE_BEACON` when it first turns the report on.
- Entries that you add to hostapd yourself stay.
- `tidemeshctl status` says how many neighbours each hostapd reports. One that lacks or refuses `SHOW_NEIGHBOR` gets none, and works as before.

A router asks each of those routers for its radios once, and again when its own change, when the other restarts, and every ten minutes while phones roam. It remembers 64 routers.
The message, topic 80, has a list of radios (BSSID, SSID, operating class, channel, PHY type), and whether it wants one back.

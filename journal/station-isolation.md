# Keeping the stations of one radio apart

## The problem

A radio relays frames between its own stations unless hostapd has `ap_isolate=1`, and those frames never reach the router's guards. The manual asked for the setting, and nothing checked it.
With real hostapd and mac80211, and the line left out, one station's forged DHCP answer reached another.

## Options

These were weighed by what hostapd and the kernel offer. Only the last was built.

| Option | Why not, or why |
|---|---|
| Read the setting, and refuse | Neither hostapd's socket nor nl80211 can be asked for it. |
| Read hostapd's file | Its path is unknown, and OpenWrt changes a running hostapd without it. |
| `NL80211_CMD_SET_BSS` from the daemon | It needs no socket, and gives the driver's own answer. But hostapd undoes it at each change of its beacon, it waits for the routing lock, and Wi-Fi 7 needs a link's number, which the tests' kernel and hostapd cannot try. |
| `SET ap_isolate 1` and `UPDATE_BEACON`, on attaching | A reload of hostapd undoes it with no event. And a new beacon could start a radio that is choosing its channel, or was told to stay silent. |
| The same, whenever hostapd reports a station | Chosen. A station shows that the radio is sending beacons. After a reload every station must connect again, which sets it again. A list with stations, every 30 s, covers lost events. |

hostapd's answers name no command, and the kernel drops some while the daemon is stalled. So counting them would go wrong for good. `GET_CONFIG` goes first instead, since no other answer looks like its own.
`UPDATE_BEACON` fails while a radio changes channel, so stations are thrown off only after four refusals, a second apart.

## A second reader's trials

On real daemons and mac80211, stations stayed apart through hostapd's `DISABLE` and `ENABLE`, its `RELOAD`, a hairpin port, and a port that left its bridge and returned. One bridge with the mesh and the
guests in two VLANs of one trunk worked too. These did not:

| Finding | Now |
|---|---|
| Beneath `access`, a bridge with no `vlan_filtering` sent every phone's packets out of all its ports, since it never learnt the gateway's MAC address. | The bridge is given that address. |
| A mesh VLAN made on `access`, or a mesh interface left in a bridge, found no neighbour and gave no cause. With `access` on a bridge's port, the gateway answered no ping. | Refused. To let tagged frames past the guard would let a phone into the mesh's VLAN. |
| Made-up MAC addresses got 256 more firm leases after each restart. | The manual says so. A walk to the next router gains as much, and a lease does not record whether hostapd listed its phone. |

## What is left

hostapd ignores the driver's answer to the setting, so its "OK" does not show that a driver obeys. Stations that connect within a second of the last time it was told can reach each other for the rest of that second, if hostapd was reloaded in between.

`test_stations_of_one_radio_are_kept_apart_though_hostapds_file_does_not_ask_for_it` shows the leak while no daemon runs, and none at first, after a reload or after a restart. No radio test has the line in its file any more.

## Since 0.6: the file must have it

The daemon's setting left a hole: a hostapd that started while no daemon ran relayed every frame. It also needed a count of refusals, and a guess at a channel switch, which threw phones off when a daemon attached in one.
So the second option above is now the rule, and `StationIsolation` is gone.

| Question | Choice |
|---|---|
| Where is the file? | Debian's and OpenWrt's places by default, and `hostapd_files` for others. hostapd's command line does not name it on OpenWrt. Every file that names the interface must have the line. |
| What does a refusal do? | It throws the radio's stations off, and is a fault. `DISABLE` would also stop the radio's other networks, and a refusal to start would take a relay out of the mesh. |
| When does it end? | When hostapd has started again. A mended file says nothing of the process that read the old one. |
| How does a district learn of it? | `--stage` refuses, before the switch. `--check` only warns, since OpenWrt's start script runs it. |

A daemon that starts after the file was mended, and before hostapd has read it, accepts the radio. To compare the file's date with the socket's was weighed: OpenWrt rewrites the file under a running hostapd, so sound radios would be refused.
A radio is also served for the moment that the files take to read.

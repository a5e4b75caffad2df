# Phones reached each other after hostapd restarted while no daemon ran

**Found by** a tester (a model), on real daemons and on emulated radios. A phone's broadcast reached a phone on the lamppost's other radio, past any ban or portal.

**Cause.** Only the ports' `isolated` flag kept them apart. Linux clears it when a port leaves its bridge, which hostapd makes it do, and only the daemon set it.

**Fix.** The egress filter that radios had now goes on every port, and drops what the bridge has passed on from another port. The frame's type tells that: the router passes on only frames that were addressed to it.
The ports of other VLANs are excepted, up to 64 of them. A filter goes with its interface, and OpenWrt makes its radios' interfaces anew. So a bridge with several ports also gets an nftables rule, which knows them by name.

| Option | Why not, or why |
|---|---|
| Test the source's MAC address | A phone on a new port can give the gateway's. |
| Take every frame past the bridge at its port | The bridge would learn no phone, and flood each one's packets. |
| Filter VLANs, with no default one | A port that returns would serve nobody until a daemon ran. |
| A rule for the bridge by `meta ibrname` | It would cover ports with new names too. The tests' own kernel lacks that module, and so may a router's. |
| The nftables rule alone | Debian's firewall flushes every table when it restarts. |

**Cost.** One more short program for each frame to a phone. A router with several ports runs `nft` when they change, and OpenWrt's package needs `kmod-nft-bridge`.

**Left.** Frames still reach a port with a name that no daemon has seen. A new radio whose file lacks `ap_isolate=1` relays between its own stations, since no code of ours sees those frames.

**Tests.** `test_phones_stay_apart_though_their_ports_rejoin_the_bridge_while_no_daemon_runs`, and the next.

**A regression,** found by a tester (a model): with `uplink_kbps`, the new filter took answers that had waited in the uplink's queue for bridged frames, so a phone at the
border's own radio got none. It now knows that queue. The test is `test_a_phone_at_the_borders_own_radio_gets_what_has_waited_for_the_uplink`.

**Another,** found likewise: on a trunk, the filter dropped the owner's own frames that came through a second bridge. The ports of other bridges now pass,
as in `test_the_owners_devices_behind_another_bridge_cross_the_guests_trunk`. By reading, such a port that is made while no daemon runs is still cut off.

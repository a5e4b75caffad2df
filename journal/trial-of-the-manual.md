# A district set up from the manual alone

The operator's pages had been cut by a third, and their steps not run again. A model that had read none of the daemon's source followed them.

## The set-up

Two borders and ten lampposts ran in namespaces, on 2 Mbit/s links. Eleven had the Debian package installed in a private `/usr`, and were reached by OpenSSH. One was OpenWrt's MIPS package under qemu.
A script stood in for systemd, and the emulated router had the tests' stand-ins for opkg and procd. Two phones downloaded throughout. One of them roamed every 3 s, also through the emulated router, and
the other pinged the internet 20 times a second. One router was off and one cut off during the portal, the change of key, the update, the revocation and the upgrade.

| Step | Result |
|---|---|
| The portal | Chromium was redirected, accepted the terms, and got its page. |
| Changing the key | The router that was cut off was edited too, and came back. The one that was off needed the key by hand, as the manual says. |
| An update of 3.8 MB, for two processors | Ten routers had installed it after 400 s, of which copying took 310. The other two followed on their return. |
| Revoking a router | It was shut out. The two that were away had the new key within 30 s of their return. |
| Backup, a wiped `state_dir`, and restore | The router came back with its id, the bans and the admissions. It needed the sent key and `enrol ID`. |
| From 0.4.0, in a second district of twelve Debian routers | 30 pings were lost, or 1.5 s. Leases, a ban and both downloads were kept, and the two that were away followed. |

In the first district, both downloads lasted through 270 roams with the right hash, and none of about 15,000 pings was lost.

## What the manual had wrong

- **On OpenWrt `/var/lib/tidemesh` is a link.** So the backup's `tar` would have saved only the link, and the `find` that empties an image would have removed nothing, not even the router's secret. Both would exit 0.
- A backup after an update held 8 MB of programs that `restore` does not use. It took 64 s, and its restore 94. Without them it is 20 kB, and both take 4 s together.
- The steps for a wiped router after a revocation were on two pages, in no order. How to reach a router that stays apart was told only for switches.
- Nothing said how long an update takes, or that `tidemeshd --version` goes on naming the old one.

With a dozen routers, waves 1 and 2 may be empty, as here. Then only the lead tries an update before all do.

## Drops of 18 to 30% on a full link

Nine downloads among 44 real daemons left both borders' first links dropping that much for good. We first suspected the window's flag, but every window was at its floor of 5 kB.
The senders' round trips were 5 to 30 ms, while the link reported a wait of 200: the queue that the outlet reckons did not exist. The rig's `set_rate` puts a token bucket at the root of the router's own
interface, so the daemon had left it, and logged that. With nothing to hold packets, a small window slows nobody, and only drops keep the pace.

| The token bucket is on | Drops after 20 s, at the two borders | kbit/s |
|---|---|---|
| The router's interface | 19%, 30% | 1,676, 1,749 |
| A bridge in the cable | 1.0%, 0.2% | 1,893, 1,856 |

No code changed. An operator's own shaper would do the same, and the manual now says so.

# A roam's packets waited while an 802.11s radio searched for its peer

**Found by** a radio test, once: after a return under WPA3, the first answer took 0.241 s, where 0.1 is allowed.

**How it was traced.** 384 roams with a capture on every access radio gave one wait of 0.108 s. The phone had answered after 4 ms, and its router
had the answer at once, so the wait was on the mesh. A monitor then showed 802.11s's own path requests.

**Cause.** With `mesh_fwding=0`, Linux still needs a *path* to each peer. It forgets one that is unused for 5 s, and holds frames while it searches again.
A roam makes a router use two idle links at once: one for the handover, and one for the phone's answers. The second search then fails in one of two ways:

- It leaves with the first one's sequence number. The peer has overheard the first, and does not answer. The retry comes 100 ms later.
- It does not leave until much later.

Routers refresh their paths by overhearing each other's searches, which is why it was rare. WPA3's second of waiting only left the links idle for longer.

| Six roams, each to a router whose paths have just been deleted | From connection to answer, ms |
|---|---|
| Before | 19, 146, 19, 119, 39, 778 |
| With `mesh_nolearn=1`, which sends straight to a peer | 19, 6, 19, 19, 11, 6 |

**Fix.** The daemon sets `mesh_nolearn` on each 802.11s mesh interface whose forwarding is off, and again whenever it joins. `--clean` puts it back.
288 more roams under WPA3 took 31 ms at most. Detours use idle links too, and should gain as much; that was not measured.

**Not chosen.** A line in the manual would have left each district to find this for itself. Unicasts to keep the paths fresh would cost air, and leave the searches.

**Wrong guesses.** 0.241 s is just after the fourth announcement of the gateway, at 0.22 s, so the phone's lost ARP request was the first suspect. The second was the stale entry in hostapd.

**Tests.** `tests/system/test_radio_paths.py`.

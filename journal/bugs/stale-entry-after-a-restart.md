# A router that restarted took the route of a phone that had left it long before

**Found by** the audit, in a full run on seed 702 (`roam_reached.probe`).

**How it showed.** A phone left router 0, whose access point went on listing it. Twenty seconds later that daemon was restarted, and published a location for the phone, which stood at router 5.
Router 5 took the route back at once, and one packet was lost.

Seeds 705, 706 and 707 showed the same: each has a location, dated at a restart, from a router that the phone had left. In 707 a sleeper was without its route for 14 s.

**Cause.** Where hostapd gives no `connected_time`, a listed station that the last daemon did not serve was taken to have come as that daemon stopped. An old entry is not served either.
The fix for [N48](n48-sleeper-in-a-restart.md) had accepted that as a cost.

**Fix.** The restart file also has the stations that the access points list. Only one that the last daemon neither served nor had in a list is dated by the restart.

**Cost.** One unsynced write of 6 bytes as a station comes or goes. They follow the file's old end, so its version stays. Without `connected_time`, a sleeper that comes back
during a restart to an access point that still lists it gets its route only when it wakes.

**Test.** `test_an_undated_entry_from_before_a_restart_takes_no_route`, in `tests/system/test_listed_sleeper.py`.

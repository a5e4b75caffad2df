# N20: copied disks shared an id, and an id changed for nothing

**Found by** the leases, operator and outside testers (models), on real daemons.

**How it showed.** Routers from one image all kept its id if their radio appeared after the daemon started. A router whose first mesh interface was a
tunnel got a new id and address at each boot, and so did one whose `mesh` list was reordered.

**Cause.** The daemon compared one interface's MAC address, once, at its start, and took any change for another machine.

**Fix.** `identity` records every mesh interface, and every other with a maker's address, and is compared whenever one appears. With no recorded address left,
other makers' addresses under the same names show another machine, and so do mesh interfaces whose names are all new. Copies that this cannot tell apart
[part when they meet](n19-two-routers-one-id.md), and the first machine keeps the id.

**Cost.** The file gains a name on each line. A file of 0.3.0 keeps its id, and is rewritten once at most. A copy whose interfaces have only locally
administered addresses keeps the id until it meets the other.

**Tests.** `IdentityTest.*`, and `tests/system/test_identity.py`.

**What failed.** The first rule looked only at mesh interfaces with a maker's address. It missed a copy whose mesh has only locally administered ones, which
`test_an_id_outlives_a_late_radio_but_is_not_copied_with_the_disk` showed.

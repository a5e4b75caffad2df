# N20: copied disks shared an id, and an id changed for nothing

**Found by** the leases, operator and outside testers (models), on real daemons.

**How it showed.** Routers from one image all kept its id if their radio appeared after the daemon started. A router whose first mesh interface was a
tunnel got a new id and address at each boot, and so did one whose `mesh` list was reordered.

**Cause.** The daemon compared one interface's MAC address, once, at its start, and took any change for another machine.

**Fix.** `identity` records every mesh interface, and is compared whenever one appears. Only a maker's address in place of another, with no recorded
address left, shows another machine. Copies that this cannot tell apart [part when they meet](bug-n19-two-routers-one-id.md), and the first machine keeps the id.

**Cost.** The file gains a name on each line. A file of 0.3.0 keeps its id, and is rewritten once at most. A copy whose interfaces have only locally
administered addresses keeps the id until it meets the other.

**Tests.** `IdentityTest.*`, and `tests/system/test_identity.py`.

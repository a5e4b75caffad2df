# An earlier unban undid a confirmed ban

**Found by** the operator tester (a model). In a split, a phone was banned and unbanned on one side, and then banned on the other. At the merge the ban vanished.

**Cause.** A ban was a notice under the phone's MAC address, and the higher counter won. Counters on two sides of a split say nothing about time.

**Fix.** `admin::BanList`. Each ban is named by the run of the daemon that gave it and a number. An unban names the bans that its router
has for that phone. `ban` on a phone that is banned changes only the note, and says so.

**Cost.** The message and the file have a new format. The file of 0.3.0 is read, with names that every router derives alike from the MAC address
and the stamp; 0.3.0 cannot read the new one. If each side bans a phone and only one side lifts it, it stays banned, whichever came last.

**Tests.** `tests/unit/admin/ban_list_test.cpp`, and `tests/system/test_saved_orders.py`, which also opens files that 0.3.0 wrote.

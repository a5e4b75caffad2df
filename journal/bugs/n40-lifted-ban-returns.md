# A lifted ban returned from an old disk

**Found by** the operator and stress testers (models). A router was off while its ban and 2,048 others were lifted, and brought the ban back.

**Cause.** Each lifted ban took one of 2,048 notices, and the oldest was forgotten.

**Fix.** Bans are numbered by the run that gave them, so lifted ones are kept as spans of numbers. 50,000 bans that come and go take one span. Both testers
suggested a horizon below which an unknown ban counts as lifted. That would drop a ban that was given on a router long cut off, so it was not used.

**Cost.** A span of about 15 bytes stays for each run of a daemon that gave a ban, and for each phone in a file of 0.3.0. Past 16,384 spans the oldest is forgotten, so a disk
that has missed that many *runs* that gave bans can still bring one back. A ban that was never lifted is not dropped: the kernel's table now has room for 8,192, eight sides' worth.

**Tests.** `AnOldDiskBringsBackOnlyWhatWasNeverLifted` and `BothSidesOfASplitMayBeFull` in `tests/unit/admin/ban_list_test.cpp`.

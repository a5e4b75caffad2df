# A reboot ended admissions that all routers had agreed on

**Found by** a tester (a model), on real daemons.

**How it showed.** After a blackout, one side of a split revoked a router and ended 48 admissions. The other side gave them again, and its router lost power just after the merge. All routers agreed that the later orders won. Then a lamppost lost power, and 16 of them ended everywhere.

**Cause.** The giver marked its word with no note that it followed the ending, and the lamppost added that. `ExpiringFile::pack_fresh` sorts a write by name, and not stably, so the form without the note could come first in the file. After a power cut no eras can be compared, so the ending then won, and spread as news.

**Still open.**

**Test.** `test_a_reboot_undoes_no_admission_that_all_had_agreed_on` is expected to fail.

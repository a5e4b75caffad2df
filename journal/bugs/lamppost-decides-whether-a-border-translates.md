# A lamppost's `nat` decided whether a lost border translates

**Found by** the tester who kept the record, and the one who tried suspicions from reading (both models), on real daemons. After a router started during a split, an untranslated flow waited 33 s and was refused.
With `nat = false` on the lamppost, a translated one was reset.

**Cause.** `Outlook` read `translates` only from borders in reach, and took its own setting for any other.

**Fix.** It reads the standing of any border, which neighbours pass on, and the disk keeps the word too. With no word at all the flows wait, since a move cannot be undone.

**Test.** `WhetherABorderTranslates.IsItsOwnWordEvenIfItWasNeverMet`.

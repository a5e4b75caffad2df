# A phone that left during a restart was named in a conflict

**Found by** a tester (a model) who tried [the fix that keeps phones through a restart](restart-forgets-phones.md), which caused it. It was never released.

**How it showed.** A phone left while its daemon was away. Its lease ended, another phone took the address, and `conflicts` named the first as the loser.

**Cause.** The new daemon presumes that the last one's phones are still there, and judged this one as if it had seen it use the address.

**Fix.** A phone that no access point lists, and that this daemon has never seen, is reported only once it speaks.

**Test.** `Silence.APhoneUnseenSinceARestartIsInNoConflictUntilItSpeaks`.

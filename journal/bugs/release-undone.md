# A released lease ran again after a merge

**Found by** the core tester (a model), on real daemons.

**How it showed.** A phone released its lease in a split, while routers on the other side came back from their disks. After the merge the lease was firm again, and took the address from its new holder.

**Cause.** A router that drops the longer of two copies publishes it again with the next stamp, like a renewal. A release ends only the renewals that its router knew.

**Fix.** Copies that have a deadline are not published again, since their era cuts them alike. An ending also covers the next eight stamps, if it comes over 5 s after the renewal, so that no true renewal after it can have one of them.

That left a release within 5 s of a renewal uncovered, as the tester of the lease fixes (a model) saw by reading. A copy that has been dated is 3 s too long, and 2 s were enough to publish it again.
It now takes over 5 s, half of an address's rest. Such a release can still be undone by a copy that is longer than that and has no deadline left. Its next stamp is one that a true renewal may have.
`AReleaseJustAfterTheGrantStandsAgainstACopyWithNoDeadline` expects that failure, with a copy from a disk that 0.3.0 wrote.

**Not chosen.** A field that marks a lengthened record would have had to be packed too, or a blackout would cost each router some megabytes.

**Tests.** `LengthenedAcrossASplit.*`, and `Ending.*`.

# N2: a running firm lease was ended, because stamps were taken for time

**Found by** the leases tester (a model).

**How it showed.** Some routers lost power for longer than a lease, came back cut off, and renewed a firm lease. At the merge every
table had it as released, and a tentative lease kept the address. After one more restart, such a lease was dropped from its disks.

**Cause.** The clock stands still while a fragment is off, so its new renewals have low stamps. Three rules took a higher stamp for a later
time, all to keep dead leases from coming back ([K3](k3-dead-lease-from-a-disk.md)): a router that had freed a record ended those
with lower stamps; a lease on a disk was left out if a rival's grant was stamped a lease later; and a copy that had run out ended the other, and with
it every renewal stamped lower.

**Fix.** All three are gone. No router ends a claim on its own any more; only a phone's word or a NAK does. K3's fix takes their place, and compares
stamps only within one clock's unbroken run.

**Rejected.** A bit for "read from a disk and not renewed since" mends the first case, but not the second, where the renewal is itself read from a disk.
Ending only the very record that was seen to go is not safe either, since an ending supersedes all lower stamps of its claim.

**A fourth place** was found afterwards by the tester of the lease fixes (a model). An ending supersedes the phone's other claims that it outlasts by 30 s, and an ending
from a disk outlasts them by the length of the outage. Endings now carry deadlines too (`Store.AnOldReleaseEndsNoOtherClaimHoweverLongItHasLainOnTheDisk`). One that 0.3.0 wrote has none.

**Cost.** See K3.

**Tests.** The scenarios `lease-renewed-on-a-clock-that-stood-still` and `lease-saved-on-a-clock-that-stood-still`. On 0.3.0 the second breaks none of
the lab's promises, since they excuse a NAK for a lease that no table has; its `expect` lines catch it.

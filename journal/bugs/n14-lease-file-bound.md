# N14: renewals were dropped in silence at the lease file's bound

**Found by** the stress tester (a model).

**How it showed.** With 131,072 claims on one disk, a renewal got no answer, and nothing was logged.

**Cause.** `Store::save` refused even a record that needed no new room, and dropped its callback, so the exchange waited for ever.

**Fix.** A record that the file already has is taken. Any other is answered as a failed save, and logged under `disk_queue_full`.
**Cost:** none.

**Test.** `Store.AFullFileStillTakesRenewalsAndRefusesTheRestAloud`.

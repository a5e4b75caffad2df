# N1: a late RELEASE ended the phone's next lease

**Found by** the promises tester (a model).

**How it showed.** A daemon stalled for 0.3 s. A phone released its lease there, and got a new one next door. Every table then
had the new lease as released, and another phone got the address.

**Cause.** The waking daemon read the flood before the frame, and a RELEASE ends every claim of that phone on the address. The
nonce guards only against a release that is already a record. DECLINE took the same path.

**Fix.** The access side remembers when the last 256 leases and renewals reached the table. An ending is dropped if its address
has had one since the frame arrived, or if too many have come to tell. It counts under `access_stale`.

**Rejected.** Comparing the claim's stamp with the frame's age: the granter's clock can lag by more than the stall.

**Cost.** 4 kB. A RELEASE that crosses a renewal is lost, so that lease runs out by itself.

**Test.** `AfterPowerCut.AnEndingThatIsReadLateSparesTheLeaseThatCameAfterIt`.

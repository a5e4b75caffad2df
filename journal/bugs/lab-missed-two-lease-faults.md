# The lab passed a duplicate after a blackout, and any short ACK

A second reader (a model) found the first, and doubted the second. Both were faults of the checks, which could hide a router's.

**A duplicate.** The check of grants needed the two routers together from one ACK to the other, which a blackout breaks. So a run counted one duplicate, and said that every promise held.

It now also forbids a second grant if the first granter had a neighbour, every router that was with it is back and settled with the second, and at most one of them has lost its disk.
`ForbidsASecondGrantAfterABlackoutThatLostOneDisk` tests that. With it, `only-disk-that-saved-a-renewal-is-lost` broke `lease_saved` with no `expect` line.

**A short ACK.** Any ACK of under a minute counted as firm, if a firm phone had reconnected and waited a second for it. A router that demoted the lease, or cut an hour to 25 s for no reason, would have passed.

Such an ACK must now end when an earlier firm one did, or be a stopgap of 30 s at most after a start or a failed disk. Its router must not have written a tentative claim meanwhile.
`TakesAShortAckForFirmOnlyIfItIsTheTimeLeftOrAStopgapAfterAStart` tests that.

Neither stricter check broke on 1,500 fresh seeds of the explorer: 500 each with `--delays`, `--conflicts` and `--sleepers`.

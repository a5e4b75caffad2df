# The check took a conflict's winner for an intruder

**Found by** the explorer: seed 960000390 with `--conflicts`. The fault was the check's.

**How it showed.** `lease_saved` said that router 0 granted an address "as it must know" another phone held. The run's record has:

| t | At router 0, which owns the address |
|---|---|
| 2.2 | It takes phone 45's lease of 15 s. It is then cut off from that phone, which goes on renewing. |
| 10.3 | Phone 24 sends DISCOVER, and waits at a full pool. |
| 29.4 | Phone 45's lease has run out here, and rested. It saves a claim for phone 24, and waits for a witness. |
| 30.3 | A merge brings phone 45's renewal. It names phone 24 the winner, and acknowledges it. |

So this is a duplicate from a split, and the promise lets its winner have an ACK.

**Cause.** The router knew the rival when the phone first asked, and again when it last asked. The check took it to have known all along, and so asked for a claim from before the exchange.

**Fix.** A claim from within the exchange counts if the record shows that the router saved it at a time when it did not know the rival, and was cut off from the router that had last renewed the rival's lease. Any other still fails the check.
The first version did not ask for the cut. [A second reader](../replaced-cases.md) found that it passed a duplicate within one fragment.

**Test.** `LeaseSaved.LetsALongExchangeWinOnlyByAClaimThatWasSavedWhileItsRivalWasUnknown` tries a claim before, in and after that time. `LeaseSaved.LetsNoLongExchangeWinInOneFragment` has no cut.

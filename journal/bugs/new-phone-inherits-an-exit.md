# A new phone inherited the exits of its address's last holder

**Found by** the tester who kept the record (a model), on real daemons. An address was given again within three minutes, and both phones used UDP port 4500. The first phone's border was cut off, so 15 of 16 new flows waited 35 s and were refused.

**Cause.** The new location outran its claim, so the old router took it for its own phone's and handed the flows over. `HandFlows` named only an address.

**Fix.** It names the phone in a trailing field, and the new router takes no other's. The old router still sends: it cannot tell that case from a phone whose lease it has not yet heard of.

**Test.** `AHandover.IsTakenOnlyForThePhoneThatItNames`.

**Cost.** Six bytes for each handover.

# After a `revoke`, an older order beat a later one

**Found by** a tester (a model). A portal that started with an empty disk while it was cut off confirmed an admission, and the merge ended it.
A district that went back to 0.5.1, gave orders there and upgraded again lost those orders.

**Cause.** A [marked order](orders-in-a-members-name.md) voids every unmarked one in its giver's name, whatever their stamps, since a thief can choose a stamp.
A router marks only once it has heard of the revocation, and 0.5.1 never does. When the giver came to mark its word, it found a marked order, and was content.

**Fix.** A mark may void only what another router said. The giver marks its own word before that meets a marked order, whether the order comes from a neighbour or from its disk.
The two are then ranked by their stamps, as any others are.

By reading, the same step back had a second loss. 0.5.1 keeps a word that was put aside, so the next revocation gave that stale word in place of 0.5.1's later order.
A word that is put aside always outlasts what replaced it. If the file has an order that outlasts it, the word is now dropped.

**Rejected.** Believing every unmarked order on the disk. Another router's backup has the thief's order ahead of the marked one, so only one that comes after it in the file is marked.

**Cost.** The file of admissions is read twice at a start, or three times if it has a word put aside. The other routers learn the later order from its giver, so they hold the older one while that router is away.

**Tests.** `ALaterOrderFromAnEmptyDiskBeatsTheMembersMarkedOne` and `AfterAStepBack.*`.

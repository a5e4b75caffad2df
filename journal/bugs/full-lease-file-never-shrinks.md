# A lease file that had filled its disk never shrank

**Found by** a tester (a model), with 9,000 leases of 4 s on a disk of 256 kB. The router granted nothing 270 s later, with no lease left, nor after a restart.

**Cause.** With no room for a replacement, the file goes on growing. It took the last block, and then not even an empty replacement fitted.

**Fix.** An append must leave room for a file an eighth as large. In the same run the file then shrank to 4 kB, and the router granted again. Files under 32 kB are exempt, so that they can still fill their last block.

**What is left.** The router grants nothing until its leases fit in that eighth, and another program can take the room. To overwrite the file in place would need no room, but a power cut could then lose saved leases.

**Test.** `test_a_growing_lease_file_leaves_room_for_a_small_one`.

# A disk that saved no lease kept showing as sound

**Found by** the operator tester (a model), with syncs that took 6 s. No phone got an ACK, but `tidemesh_disk_failing` fell to 0 twice in each 30 s, and its alert needs two unbroken minutes.

**Cause.** The write that cleans up after a late one cleared the error, however late it was itself.

**Fix.** Only a write that finishes in time clears it.

**Cost.** Such a disk is tried again every 10 s, as a failed one is.

**Test.** `Store.ADiskWhoseWritesAllFinishLateStaysFailing`.

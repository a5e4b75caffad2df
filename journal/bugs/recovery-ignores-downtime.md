# The check after a power cut took downtime for a loss

**Found by** the project's tests, on a busy machine.

**How it showed.** `test_leases_are_looked_for_after_a_crash` said that all four routers lacked all four leases.

**Cause.** The first fear was that the new dating of disks had ended them. But the files that the routers wrote after the restart still had them. The restart had taken 8 s, which
routers now count against a lease if they can measure it. The check still required that downtime never counts, and allows 3 s.

**Fix.** The check counts the time since its file of leases was last written. The test also removes the table's copy from a disk that it empties.

**Cost.** That file must keep its time when it is joined or copied.

**Test.** The same one. It needs a restart of over about 6 s to show this, and none has been forced.

# With no descriptor left, the daemon spun

**Found by** the stress tester (a model): under a low limit on descriptors, one waiting client took a whole processor.

**Cause.** A failed `accept4` leaves the listener readable.

**Fix.** The listener rests for 200 ms after such a failure, and the client waits in the kernel's queue. It costs nothing otherwise.

**Test.** `test_with_no_descriptor_to_spare_a_client_waits_and_nothing_spins` in `tests/system/test_stalls.py`.

# A restart test could lose a datagram by itself

**Found by** a model that ran the system tests under load. `test_a_restart_loses_nothing_while_a_phone_checks_its_neighbours` failed once, and its message was lost. It then passed 44 times.

**Likely cause.** The test runs `ip neighbour flush` while the phone sends every 10 ms. That command repeats until it finds no entry. A datagram sent between two rounds waits in a new entry,
and the next round deletes both. With no router at all, 4 of 1,500 flushes deleted such an entry. That this caused the one failure is not proven.

**Fix.** The flush names the resolved states, and so spares an entry that holds packets. None of 1,500 such flushes deleted one. The phone must still ask for its gateway again, and still may lose nothing.

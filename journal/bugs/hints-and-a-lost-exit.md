# A hint waited for the wrong exit

A datagram flow with a hint waits 4 s for an exit that has stopped without a word.

**A hint from an earlier visit waited too** (`--exits --most-routers 16` 1041130). The phone left, its call moved at the next router, and it came back after a second. The old hint then sent it to the lost border for 2.2 s.
A router now awaits no border that was already silent as the phone came (`call-returns-to-a-router-that-awaits-its-lost-border`).

The first try awaited none that had *stopped* by then. A call can begin at a border whose daemon has stopped, and it then moved (`call-stays-while-restarts-cut-its-border-off`).

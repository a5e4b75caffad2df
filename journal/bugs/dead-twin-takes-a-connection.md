# A dead connection took over a working one

**Found by** a tester (a model). A phone aborted a connection off the air, used its port again by another border, and roamed. The new connection hung for good, in 3 runs of 3.

**Cause.** A border was certain of any segment whose binding was open. Numbers were compared only in a handshake.

**Fix.** It compares them in every state, on a tour or not, and a router drops a hint whose numbers have jumped. [The options](../a-borders-word.md#whose-a-segment-is).

**Left.** After its border has restarted, a dead twin denies nothing, and wins if the true exit is lost at a roam. A tester (a model) found that.

**Cost.** One comparison for each segment at a border.

**Test.** `test_a_dead_connection_with_the_same_ports_takes_over_no_working_one`

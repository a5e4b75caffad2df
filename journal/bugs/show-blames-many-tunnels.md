# `show` blames a border that has many tunnels

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** `show` says that a sound border's daemon did not answer, if it has 254 tunnels with long names. With 100 it works.

**Cause,** by reading. An answer of over 27,200 bytes is not sent, and that is taken for silence.

**Test.** `test_show_gives_the_status_of_a_border_with_many_tunnels` expects the failure.

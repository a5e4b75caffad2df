# `show` blames the whole way out for IPv6 alone

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** If only IPv6 is out, `show` says that there is no route to the internet, or that no provider answers.

**Cause,** by reading. `way_out` is the worse of the two families, and `cause_in` reads only that.

**Test.** `test_show_names_ipv6_if_that_alone_has_no_way_out` expects the failure.

# A busy `trace` says that there is no lease

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** Beyond 16 traces at once, `trace` says that no lease is known for a phone that has one.

**Cause,** by reading. `Tracer::begin` finishes a refused trace with no hops, which is also how an unknown address looks.

**Test.** `test_a_busy_trace_denies_no_lease` expects the failure.

# A district with no operator's key has no way back to 0.5.1

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A district with `unsigned_orders` cannot switch back to 0.5.1, whose `--stage` refuses that key even once it is out of `tidemesh.toml`.

**Cause,** by reading. 0.5.1 refuses unknown keys in the copy that `Hold::begin` makes. If the key is taken out before `--hold`, `switch` is refused instead.

**Test.** `test_a_district_with_no_operators_key_can_stage_the_way_back` expects the failure.

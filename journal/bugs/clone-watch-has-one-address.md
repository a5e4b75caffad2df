# Clones on two addresses were not proved

**Found by** the explorer, and traced by a model.

**How it showed.** Three clones on two addresses broke a promise in 8 of 20 simulated runs.

**Cause.** A router's watch took the address in each peer's message, so it probed its own clone at one that it did not use.

**Fix.** A peer's address serves only to begin a watch. The same 20 runs pass.

**Test.** The scenario `clone-watch-has-one-address`.

# Where the time goes

The question for a machine of its own: with nothing else running, what takes the 32 cores in each phase of a full-size `storm`,
and what do the slowest roams wait for? One machine answers it.

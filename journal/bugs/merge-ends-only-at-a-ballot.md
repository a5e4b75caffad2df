# A lease was not promoted long after a merge

**Found by** the explorer, and traced by a model.

**Cause.** A router learnt that a merge was over only from a ballot in which nobody was behind. With no ballot meanwhile, any later catch-up passed for the rest of that merge.

**Fix.** A router that is in step with its neighbours also counts the routers that have been back for 10 s.

**Test.** The scenario `found-merge-ends-only-at-a-ballot`.

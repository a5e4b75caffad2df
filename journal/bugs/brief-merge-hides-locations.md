# A merge that broke off hid locations

**Found by** the explorer, as tables that differed at the end of a run, and traced by a model.

**Cause.** Router 0 had published version 57 of an address, and later version 92. Router 5 met it for 0.9 s and pulled the first part of its log, which skipped 57 as superseded.
The link failed before 92 came. Router 5 then joined routers that had 57 and had never heard of 92. Its mark covered 57, so it asked for nothing, and router 0 stayed out of reach.

| Option | Outcome |
|---|---|
| Add locations to the checksums of the audit's slices | Reasoned through. With 300 roams a second, most slices would differ at any moment. |
| Compare at each new link | Reasoned through. Routes come after the session, so at every merge the whole far side looks absent, and would be pulled twice. |
| Rewind the mark, and pull again | Reasoned through. Neighbours take marks never to fall. |
| **Compare absent routers' logs in turn, and fill in what was skipped** | Chosen. Those logs stand still, and any neighbour may give them, since they forward nothing. It uses the existing `Compare` and `Pull`, and sends nothing while every router is in reach and no dead run has a location. |

**Test.** `brief-merge-leaves-no-lease-without-its-location` broke on 20 seeds of 100, and now on none.

**Not covered.** The log of a router in reach is not compared. The skipped location there is one whose phone was later seen at a router that is now away, and it is replaced when the phone is next heard (`BrokenMergeExpectedToFail`).

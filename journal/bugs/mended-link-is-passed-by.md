# Routes kept away from a mended link

**Found by** a model, as K60, and not traced then.

**How it showed.** In a simulated ring of 20 routers, some packets took 18 hops in place of 2, for up to 122 s after a link was mended. The link's own ends used it within 2 s.

**Cause.** The routers on the way round had discounted their metrics for the repair. The short way was then not feasible for them until each destination's next seqno.

**Fix.** When a link has been back for 5 s, and is not poor, each end asks for new seqnos for the 16 nearest repaired routes that it has taken back.

**Guessed wrongly.** That the ends themselves were kept away. Asking for the routes that they did not send by the link changed nothing.

**Cost.** Up to 32 seqnos cross the district for each mended link. A district of 1,200 raises that many in 2.4 s anyway. Farther destinations still wait for their turn, on a way that works.

**Test.** `PoorLinks.OneThatIsMendedSoonHasItsRoutesBack`.

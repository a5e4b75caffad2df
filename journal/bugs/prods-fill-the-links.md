# After a border's reboot, prods fill the links

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A border with 60,000 idle connections of 3,000 phones lost power for 3 s. Routers sent about 500,000 prods, and the answers overloaded links of 2 Mbit/s.
One new flow in 20 to 25 then waited over 2 s, and up to 13 s.

**Cause,** by reading. Every connection is prodded in the same review, twice a second once its patience is over, and each answer crosses the mesh to be refused.

**No test** shows it steadily. The simulator has no idle connections, and thousands of downloads fill its links with no fault.
On real daemons, 12,000 connections of 12 phones delayed none of 367 new flows at 2 Mbit/s, and two at 400 kbit/s.

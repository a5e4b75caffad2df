# A short fade cost a link its pace

**Found by** a tester (a model) who tried [the fix for slowed links](pace-misses-a-slowed-link.md), which caused it. It was never released.

**How it showed.** A busy link lost one direction for a second. A video of 6 Mbit/s then lost packets for four seconds more, and for up to ten on a tunnel. On 0.5.0 it lost none.

**Cause.** Any link that failed with its neighbour still heard was taken for a slowed one, and came back at a sixteenth of `link_kbps`.

**Fix.** That is done only if it fails within 3 s of coming up, or of a cut in its pace.

**Cost.** A link that slows so steeply that no echo returns may fail twice. One that fades again within 3 s is still taken for a slowed one.

**Test.** `Pacer.ALinkThatFadedOneWaySoonHasItsPaceAgain`.

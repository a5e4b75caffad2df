# An uplink that is a tunnel never came back

**Found by** the tester of the borders' fixes (a model), before release. A border's uplink was a tunnel to a provider that admits only the address of the border's line. After the far end had been away for 6 s, the uplink stayed `doubtful`. With 0.5.0 it works again in about a second.
A border with a second line for itself also left that line whenever the phones' uplink failed.

**Cause.** The fix in [bugs/borders-own-route.md](borders-own-route.md) took the main table's default route for dead whenever the uplink was, even if it left by another interface. So the tunnel's own packets went through the mesh, and out by another border.

**Fix.** The mesh's default route goes ahead of the main table's only if that one takes the uplink, or has no carrier.

**Test.** `test_an_uplink_that_is_a_tunnel_keeps_to_its_line_and_comes_back`.

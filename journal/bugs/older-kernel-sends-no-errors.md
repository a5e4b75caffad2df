# A Linux from before 2025 sent no errors, resets or redirects

**Found by** the tester of specifications (a model), on 5.15.148.

**Cause.** The programs took the start off a frame and then cut its end. Before commit 9ecc4d858b92, Linux reads the transport header's negative offset as a huge length, and refuses the cut.

**Fix.** An answer is built and cut first, and its start is taken off last. A middle fragment whose cut is refused is given room at its start, cut, and has the room taken away.

**What failed.** Copying each fragment's data to the front took `hub_out` from 106,000 verifier steps to over 140,000, and past the stack's 512 bytes.

**Test.** Debian's source of 6.1 was built with that commit undone, and a later one that moves the offset in `bpf_skb_net_hdr_pop`, and a download, fragments, traceroute and the portal's redirect were tried on it by hand. The project's tests have no such kernel.

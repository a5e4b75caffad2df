# A silent winner gave way to a rival that should have lost

**Found by** a second reader (a model), who [rejected both cases as limits](../replaced-cases.md#limits-that-were-claimed). Unit tests then showed them.

## Two wrong clocks

**Cause.** A [challenge](../challenges.md) asked only the wall clocks of the two phones' routers whether a lease from a disk was over. If both were ahead, a running firm lease gave way.

**Fix.** The winner's router asks up to 32 others, from all over the fragment, and most clocks must agree. It gives no ruling until half have answered, so silence leaves the winner standing.

To let any one clock keep the lease lost by reasoning: among a thousand routers one that is behind is far likelier than two that are ahead, and it would renumber the rival of every dead lease. The neighbours alone may share a wrong time service.

**What is left.** In one history most clocks are ahead, and the lease runs. In the other the blackout was that much longer, those clocks are right, the rest are behind, and the lease is over. Every clock and disk reads the same in both.

**Tests.** `WrongClocks.*` and `RightClocks.OutvoteThoseThatAreBehind`.

## A later lease for a prefix

**Cause.** An idle dual-stack phone that crosses a split gets a second lease, for its prefix. A challenge took that to show that it had left its first address.

**Fix.** A claim says whether DHCP is behind it, and one that is only for a prefix replaces none that is (`DualStackChallenges.*`). To recall the phone would cost it a reconnection, and would not reach one that is away.

One bit of the nonce says it, so no format changes. A thirteenth bit would have made 0.5.1 drop such entries after a switch back. In an older file that bit is random until the lease's next renewal by DHCP, so until then a challenge may err as before, or keep an unused lease.

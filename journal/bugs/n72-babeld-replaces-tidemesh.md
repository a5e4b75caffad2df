# N72: with no key, babeld in a tidemesh neighbour's place never became a neighbour

**Found by** the clients tester (a model).

**Cause.** Only a new authentication index turned a link back into a stock one.

**Fix.** So does an IHU with no Identity, which no tidemesh router sends. It costs nothing.

**Test.** `Stock.MayTakeTheAddressOfATidemeshRouterWithNoKey`.

# K14: a phone was thrown off on a guess

**Found by** the audit, which it failed by chance in CI. The explorer found the same in `--sleepers` 53661048 (K5), and the promises tester (a model) showed it on real daemons.

**How it showed.** A phone had lost an address across a split, and had worked at another since. After the merge it roamed and said nothing, and its new router
deauthenticated it for the address that it had given up.

**Cause.** A router guessed that a silent phone used a tentative lease that it had lost, in preference to one that it won, so that it would be told once.

**Fix.** The guess prefers a lease that the phone wins. So only what a phone has shown, or a lease with no alternative, gets it thrown off. The rule that a guess is good
for one eviction is gone.

**Cost.** A sleeper that does use the lost address, and also wins an older one, gets nothing after a silent roam until it wakes ([more](k19-two-waits-and-a-silent-loser.md)). A router sees the same in both cases.
The explorer met it once in 6,500 `--sleepers` seeds (75001341), after a power cut and a merge, and no check excuses it.

**Tests.** `TwoLeases.ItIsThrownOffForTheEarlierOnlyOnceItUsesThat`, and the scenario `found-sleeper-thrown-off-on-a-guess`.

**A regression,** found by the tester of the routing fixes (a model). A graceful restart forgot which address a phone had shown, so a sleeper that stood still was guessed onto its older lease, and never told of its loss.
The restart file now marks the address in use, in what was padding: `sleeping-loser-is-told-after-a-restart`. After a power cut or a silent roam, or with plain routes, the cost above remains.
The same reader found the unit test above weaker than the one that it replaced, whose sleeper was told.

**The cost, mostly removed.** A router does not see quite the same in both cases: a phone asks for another address only when it has given up the one before. So a lost lease is now taken to be in use if it is later
than every lease that the phone wins. A power cut makes stamps too early and lifetimes too long, so both must show that order. The tests are `TwoLeases.ASleeperIsThrownOffIfItHasLostTheLater`,
`sleeper-on-a-lease-that-it-lost` and `found-sleeper-on-its-later-lease-after-a-power-cut` (`--sleepers` 310000155). In 14,000 `--sleepers` seeds, the 11 failures were all of other kinds, and failed before too.
Where the two disagree, the sleeper still waits until it wakes: `tests/known/sleeper-on-a-lost-lease-that-looks-older` is expected to fail.

# N21: a border spins for ever on its own old standing

**Found by** the outside tester (a model), on real daemons.

**How it showed.** A border with `uplink_preference` came back with an empty `notices`, caught up alone, and then met its neighbours. It took a whole
processor, answered nothing and ignored SIGTERM. Two borders with one six-digit id did the same.

**Cause.** `Border::decide` took any standing with its own six digits for its earlier run's, resumed as active, and decided again before it had replaced that
standing. So it resumed again, without end.

**Fix.** A border resumes only until its role has first changed. A standing whose router is in reach is a rival's, whatever its id, and the second of two such
borders posts under a key of its own, so that they do not overwrite each other.

**Cost.** None.

**Tests.** `Borders.OneWithAnEmptyDiskMeetsItsOwnOldStanding` and `Borders.TwoWithOneIdChooseOneAndFallQuiet`. Both hang without the fix.

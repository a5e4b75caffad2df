# N58: `switch` splits the district if the staged changes differ

**Found by** the second operator tester (a model), on real daemons.

**How it showed.** A `sed` missed one router's file. That router staged its old pool under the same label, and was apart after a switch that left nobody behind.

**Cause.** Only the label was compared.

**Fix.** `--stage` records a checksum of the pools, route mode, keys, MAC algorithm and wire format, and a survey's row carries it. A router whose checksum differs from most is not ready.

**Cost.** Up to five bytes in a row. A switch in the middle of a change of key needs `--force`.

**Test.** `test_switch_is_refused_if_one_label_stands_for_unlike_changes`.

**Still open.** A switch that 0.3.0 orders compares only labels.

# K2, K8 and K21: what a second run showed

The explorer has changed since 0.3.0, so each seed's scenario was printed by 0.3.0's lab, and run on the new code.

| Bug | Result |
|---|---|
| K2: a router grants an address whose lease it should know | `--conflicts` 261613684 and `--sleepers` 261611122 break on 0.3.0, and now hold, also with 40 other seeds for their losses. They were never traced, so that does not prove a fix. |
| K8: tables differ at the end | `day --seconds 60 --seed 724` now has equal tables. `--sleepers` 53359560 failed `tables_equal`, but only if the tables are read 12 s after the end: 11.5 s and 12.2 s hold. A claim from a disk ends at that moment, and the check did not know its time. It now takes each shown claim's time from the table, and all three hold (`TablesEqual.LetsAPhonesClaimsDifferOnlyAsOneRunsOut`). Leipzig's map is not kept here, and was not run. |
| K21: `storm` on 2,400 real processes | Not run. It takes several machines, and the runs that showed it were void. |

The others have no test.

# Settings that a router fell back to erased its history

**Found by** a tester of the fixes (a model). A bundle had raised `history_days`. After a power cut the keeper's neighbour booted late, so it tried its earlier settings, and those erased the history. The fallback after five failed starts did the same.

**Cause.** Erasing obeyed whatever settings ran.

**Fix.** Only the settings of the last update that passed may erase. That also covers a trial, and a late disk that brings an update.

**Cost.** While a router stands in, it keeps its history longer than either setting says.

**Test.** `test_the_settings_that_a_router_falls_back_to_erase_no_history`.

## The same try let captive phones out

The same tester found that a lone border whose uplink came 70 s after its boot was by then trying settings without the portal. Only a border with a working uplink had been spared that try. That try has been [undone](update-with-no-way-back.md).

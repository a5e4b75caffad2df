# An update did not reach every router, or reached it badly

**Found by** the updates tester and the tester of suspicions from reading (both models), on real daemons.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Routers behind a full disk fetched for ever. | A router served only from its file. | It passes requests and pieces on. Offers count such relays, up to eight, which ends loops. | `RoutersThatCanKeepNothingPassTheBundleOn` |
| A lost lead came back and stopped a finished update. | A stop merged into any wave. | The last wave outranks it. | `TheLastWaveOutranksAStop` |
| Neighbours whose starts took 8 s were away together. | A turn ended after 5 s. | It ends 5 s after the neighbour is back, or after 2 minutes. | `ATurnLastsUntilTheNeighbourIsBack` |
| One bundle signed a year fast blocked all others. | The serial is the desk's clock. | `update` refuses one that is a day ahead of a router whose clock is set. | `test_a_bundle_from_the_future_is_refused` |
| A new router gave up its later release for an old bundle. | Versions were ignored. | A later release that was installed after the signing takes only the settings. | `test_a_later_release_that_was_installed_since_takes_only_the_settings` |

**Cost.** A router that dies in its turn holds its neighbours up for 2 minutes. Behind a relay, an order may wait for a block and not only a piece. A relay serves one block at a time.

## An update that is overtaken

Bundle A is in wave 1 or 2 when the operator gives B, and B stops. Routers that had not installed A never get it. Two histories have the same bundles, at the same times:

1. A is sound, and B was merely the next change. A should go on.
2. A passes its trials but serves phones badly, and B is its undoing. A later bundle is the operator's only way to halt one. A must not go on.

No router can tell them apart, and going on would put an update that was called off on four fifths of the district. In the first history the operator signs A anew. A second reader (a model) accepts this as a limit: the histories differ only in what the operator meant.

# A lost connection was ended too soon, late or never

**Found by** a tester (a model), but for the first, which the explorer found.

| How it showed | Cause | Test |
|---|---|---|
| A connection was reset after 10 s at a router that had just booted. | It was taken for one that a blackout had lost. | `upload-from-an-unknown-border-meets-a-rebooted-router` |
| Connections hung for 65 s if their dead border restarted, or the good one blinked. | A receipt from the dead one ended the wait. | `hang-ends-though-the-other-provider-blinks` |
| One in seven hung for 60 s if its phone roamed. | A wait that was handed on during a tour was dropped. | `OneGoesOnAfterARoamThoughTheFirstTourIsUnderWay` |
| A call with no border in reach hung on after a roam or a merge. The explorer had found that. | A way out that was only tried for a moment ended its wait. | `stranded-call-walks-on`, `stranded-call-meets-a-stale-route-at-a-merge` |
| Such a call was never ended if it paused for 2 s. The explorer had found that too. | Any pause was taken for a visit beyond a split. Where radios announce associations, only one with an association now is. | `stranded-call-with-rare-keep-alives-is-ended`, and `call-outlasts-two-short-cuts` for a slip in that fix |
| Up to half of the downloads by a rebooted border were never told. | A connection whose exit was off its list was taken to work. | `OneGoesOnThoughItsExitIsOffTheListUntilThatHasTakenASegment` |
| A listener that had left a restarting router was never told. | A daemon inherited only the hints of phones that were still there. | `test_a_listener_that_left_a_restarting_router_is_told_of_a_reboot` |

**Fix.** [Only an answer, or a working exit's word, ends a wait](../a-borders-word.md#the-wait). A daemon also inherits the hints of the phones that the last one served, and of the last 128 that left it.

**Cost.** After a blackout a lost connection hangs for 34 s in place of 10.

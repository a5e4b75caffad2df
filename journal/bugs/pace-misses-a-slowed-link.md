# The pace did not follow a link that slowed down

**Found by** the paths tester (a model), on real daemons, and by the explorer.

**How it showed.** After a link with a queue of 1 s fell from 2,000 to 500 kbit/s, a call waited 0.8 s for as long as a video ran. On a link of 200 kbit/s, one download took all of another phone's packets for 2.7 s.

| Cause | Fix |
|---|---|
| The pace stopped at an eighth of `link_kbps`. | A full queue takes it down to 16 kbit/s. Echoes, and the wait that is aimed at, follow a frame's time there. |
| At that floor any wait was taken for the link's own delay, just when the queue was longest. | A wait of over 50 ms is excused only once it has stopped falling, and while under one frame is sent in that time. A lost echo undoes that. |
| The least delay was forgotten in an outage, and a low pace too. | Both are kept. |
| With the queue hidden, the pace rose to 8 Gbit/s. | Beyond `link_kbps` it rises to at most eight times what is sent. |
| After a steep fall no echo came back at all. The link went down, and its trails kept the queue full at the old pace. | A neighbour that is heard but answers no echo brakes the pace. If the link goes down so, its trails get 16 kbit/s. |

**Guessed wrongly.** That a lower floor would be enough. The new test then still failed at 100 kbit/s, and showed the last cause. Also, echoes that passed between two frames raised the pace twentyfold in 0.4 s, so a low one now rises by at most 64% for each frame.
A first version blamed phones for the routers' own messages, and starved them on a link with a long delay. `found-last-addresses-beyond-slow-links` caught that.
On real daemons the call then still lost 12%: behind a token bucket the pace overshot fourfold, again and again. Below `link_kbps` it now rises by at most 8% for each echo.

**Cost.** A wait of over 50 ms that others cause on a shared channel slows a link to one frame in that time, and it takes seconds to recover. [So did a longer delay](longer-delay-is-taken-for-a-queue.md). A link that fails one way under load, twice in a row, comes back at a sixteenth of `link_kbps` or less.

**Tests.** `SlowedPacer.FollowsTheLinkDownAndUpAgain`, whose seven links all failed before, `DoesNotKeepOvershootingATokenBucketThatHasSlowed`, and the scenario `link-below-the-pace-floor`.

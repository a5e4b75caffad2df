# A link's longer delay was taken for a queue

**Found by** a tester (a model) who tried [the fix for slowed links](pace-misses-a-slowed-link.md), which made it worse.

**How it showed.** After a link's own delay jumped by 0.3 s, a video lost most of its packets for 5 s.

| Cause | Fix |
|---|---|
| A delay was excused only once the pace was down to about one frame in that time. | An echo's answer says how many bytes have come. If all arrive, and the wait stays level when the pace falls, it is no queue, and the earlier pace returns. |
| More than three echoes on their way set off a brake, though a long link always has more. | The brake is off while the wait is level and all arrives. A link has 1 s for its first answer. |
| The jump takes the link down for a moment. Answers from before then cut the new pace, which had carried nothing yet. | They are ignored. |

In four unit tests the video lost 0.65 to 1.9 s of its packets, and now loses 0.02 to 0.21 s. On two real daemons, with 1.2 Mbit/s each way, the pace dropped 443 kB and now drops 74, in one run each.
Simulated, that is 352 and 25 kB. 0.5.0 drops none, since it forgets the least delay when the link goes down, which can also hide a full queue.

**Not chosen.** A level wait alone shows nothing: a full queue that counts bytes is level too, and drops no echo. A pause would drain any queue, but leaves the kernel's shaper in debt.

**Cost.** Up to five bytes in each answer. A neighbour of 0.5.0 sends no count, and jitter of over 8 ms is never level. Those links recover as before.

**Tests.** `DelayedPacer.AVideoLosesNoMoreThanTheJump`, and `Pacer.DoesNotTakeAFullQueueThatDropsNoEchoForTheLinksOwnDelay` for the opposite mistake.

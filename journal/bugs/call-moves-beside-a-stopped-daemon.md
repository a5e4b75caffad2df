# A call moved because a daemon was stopped

**Found by** the explorer, and excused in 0.6.0's promises. A model that sorted the bugs refused the excuse.

**Causes.** Trails through a stopped daemon ended after 10 s, and tours were then lost for half a second. A call that began while every border restarted moved to the first that was back.

**Fix.** [A trail lasts while the kernel is heard](../a-borders-word.md#stopped-daemons), and new flows keep to the last best border while no other works.

**Left.** The [promises](../../docs/promises.md) still excuse a move where a kernel cannot stand in for its daemon.

**Tests.** `call-stays-through-long-pauses`, `tour-passes-two-borders-with-no-daemon`, `tour-ends-where-a-paused-exit-is-known`, `dead-provider-beyond-a-paused-router`, `found-call-begins-while-both-borders-restart`, `test_no_tour_is_lost_when_a_paused_borders_routes_end`

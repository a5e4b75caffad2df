# K24, in part open: a silent phone has no route

**Found by** the builders, as two limits of the design.

**Two associations within 250 ms, and then sleep.** This did not show on quick links, with no change made. The two routers compare the ages of their sightings, which are finer than the clock's tick:
`OnePhone.AsleepAfterTwoQuickAssociationsItHasItsRouteAtTheSecond`. That comparison can be out by half a round trip, so the checks keep their allowance.

**A router that restarts without the phone's lease,** while it is cut off from all that know it. Nothing names the phone's address until the phone sends something or the split heals.
`tests/known/silent-phone-at-a-router-without-its-lease` shows it, and is expected to fail.
No fix is possible there. The router has lost its power and its disk, no other is in reach, and the phone answers nothing, so its address is in no place that the router can read.

**A second reader (a model)** disagrees. hostapd lists the phone, and the router knows that it has no address for it. It could make the phone reconnect, as it does a sleeper whose place is in doubt, and the phone would then name its address.

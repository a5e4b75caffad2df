# A sleeping phone on credit lost its route 2 s after a graceful restart

**Found by** the explorer: seed 645 with `--delays`. It was not tried on real daemons.

**How it showed.** A phone crossed a split and fell asleep, and its router's daemon restarted. It got nothing from 2 s after the takeover until it woke.

**Cause.** Credit lasts for a lease length after the phone was last heard. The new daemon knew the address from the last one, but had never heard the phone, and so took its credit to be over.

**Fix.** The time of its association, from the access point's list, counts as well.

**Limit.** It needs the list. An association of over a lease length ago costs nothing, since a lease that still runs has then been renewed here.

**Test.** `sleeper-on-credit-through-a-restart` fails on 20 of 20 seeds without the fix, and on none with it.

**That limit was wrong.** The renewals may be on a disk that is lost, which [a recording](../record-of-0.5.md#the-routers-own) showed. Credit now runs from the daemon's start too, and so no longer rests on the time in the list.

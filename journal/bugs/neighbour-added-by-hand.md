# An 802.11k entry that was added by hand was removed

**Found by** the phones tester (a model), with the real hostapd.

**How it showed.** An entry that was modelled on the daemon's was gone within 35 s.

**Cause.** The daemon knew its own entries only by their shape.

**Fix.** It remembers those that it set. At its first look it also takes the longest run of that shape whose preferences count down from 255, which is how every release writes them.

**Not chosen.** A mark in each entry. An operator would copy that too, and 0.5.0's entries have none.

**What remains.** A new daemon that inherits no entries takes the operator's for its own, if they have that very shape and begin at 255.

**Tests.** `AddedByHand.*`.

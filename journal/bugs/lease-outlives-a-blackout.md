# A lease that ran out in a blackout came back as firm

**Found by** the explorer, and shown on real daemons by the table's tester (a model). It had been called a limit.

**Cause.** Only a router that had kept running could date a disk.

**Fix.** The lease file ties each era to the machine's uptime and its wall clock. Within one boot, the lesser of their two advances counts, so a clock that is set shortens nothing. Across a boot the wall clock counts,
if the kernel called it synchronised both times. A router looks every 5 s until it is, and its neighbours learn the result as they learn any era.

**Tests.** `OneClock.*`.

**What is left.** Until some router in reach has such a clock, the dead lease counts (`DeadLeaseExpectedToFail.*`).

Two histories give a router the same disk, clock and packets. In one the power blinked in a split, no time server will be in reach for an hour, and the lease runs: it must be renewed as firm within 10 s, keep its address from others, and get its prefix.
In the other the power was off for two hours, and the time server answers a minute from now. Waiting for the clock breaks the first. A recalled prefix is told for 5 minutes, since Android ignores one of under 3.
To renew the claim before telling it would make a dead lease a running one, which could then take a firm lease's address (`DeadPrefix.TakesNoAddressFromARunningFirmLease`).

**Cost.** As first built, a time server that was ahead shortened every lease from the disks. See the end.

**A second reader (a model)** accepts both as limits. To renew only tentatively would let a small fragment revoke the running lease of the first history. A prefix is told for no longer than the disk allows, and any length at all outlasts the second.

## One wrong clock ended every lease

**Found by** the record's tester (a model), on 12 real daemons. One router's synchronised clock was two hours out, or had been. After a blackout of 2 s no router held any lease. 0.5.0 kept them all.

**Cause.** The fix above let a wall clock move an era, and routers keep the earliest date that anybody names. A clock that was set left its old landmark in the file, too.

**Fix.** Only an uptime moves an era. A wall clock is asked where the lease matters, and does only what can be undone: a small fragment renews it tentatively, and in a conflict it is released.
A landmark is written again when the clock is set. A vote among routers lost by reasoning, since they share one time server.

**Cost, and two histories.** A dead lease keeps its address and prefix for up to its length, as in 0.5.0. A router has the same disk and clock whether the power was off for two hours, or for two seconds with a time server that is ahead.
With a wrong clock, a firm lease can still lose a conflict that it would have won. The tester of this fix (a model) did that with one bystander's clock, so now only the clock of the address's own router counts.

**Tests.** `OneClock.*`.

One wrong clock among right ones could be seen, but no message carries a wall clock. `ThatIsWrongAmongRightOnesCostsNoFirmLeaseItsAddress` is expected to fail, and holds with that clock right.

## Then no clock counted after a whole blackout

**Found by** the record's tester (a model), on 13 real daemons whose clocks were all right. A lease that had run out in the dark renumbered its running rival.

**Cause.** The fix above took the address's location for its phones' router. But the dead lease's phone was away, and the rival was barred from its first frame, so there was no location.

**Fix.** A router also asks its clock just before it judges a phone that is there, or a request of that phone.

**Cost.** One more lookup of a phone's claims each time. A wrong clock at the rival's router counts again after a whole blackout.

**Tests.** `RightClocks.*`, which both fail without the fix.

**Still open: another era.** The same tester gave the dead lease's side an earlier power cut in the split. Only that side then has a landmark of its era, and none of its routers has either phone, so no clock counts. 0.5.0 has no such rule at all.
To let any router that can date it act would bring back the bystander's wrong clock. One chosen router, such as the owner, may be on the other side, or be heard too late. Landmarks would have to travel, which is a new message.
`LetNoDeadLeaseOfAnotherEraBeatItsRival` is expected to fail, and holds without the earlier power cut.

**In 0.6** [a challenge](../challenges.md) replaced the rules for a winner that may be unused, and mended the conflicts that are called open above.

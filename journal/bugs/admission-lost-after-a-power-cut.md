# An admission was lost, or ended early, after a power cut

**Found by** the suspects tester (a model), on real daemons. One side of a split lost power and forgot its phone's admission. An admission that was given after a power cut ended at the merge, if its daemon had restarted.

**Cause.** Copies were saved every ten minutes. Only the daemon that chose an end knew that its clock had been behind.

**Fix.** A router saves at once if an unsaved admission is one of its own phones'. A record has its stamp and length, so any router can work out its end again when the clock jumps.

**Rejected, by reasoning.** Saving the mark of a daemon's own records: a portal that was off for a day would lengthen all its admissions by a day.

**Cost.** A synced write for each fresh admission at each router that its phone visits within about ten minutes.

**Test.** `ExpiringRecordsOnDisk.OnlyAnAdmissionThatIsReliedOnGoesAheadOfTheRation` and `Admissions.OneFromAfterAPowerCutKeepsItsLengthThroughARestartAndAMerge`.

## The rest

**Other phones' admissions** were still forgotten. A router now saves within 5 s once their giver is out of reach, and after 30 s with no news. By arithmetic that is at most about 1,100 more writes a day, at 2,900 admissions a day.

**With no wall clock,** a restart lost the date. Any router that has run in the admission's [era](later-order-is-undone.md#long-splits-and-clocks-that-were-set-apart) can now date it. The file also has the machine's boot and uptime, so both clocks run on through a daemon's restart.

**Tests.** `SavedOrders.*`, `DaemonRestarts.*` and `test_a_side_keeps_a_busy_portals_admissions_through_a_power_cut`.

**Open.** A power cut that is itself the split gives no warning. Saving every 5 s would close that, and make the ration and `rely_on` needless, for 70 to 140 MB of flash a day. I did not, since that side also lacks all that was admitted while it was off. Two blackouts with no clock are [a limit](../limits-of-orders.md).

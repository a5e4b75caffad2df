# `revoke` gave an older order again

**Found by** a tester (a model), on real daemons, with a soak of revocations, lost disks and restores. A `revoke` has each router [give its word again](orders-in-a-members-name.md), and in four ways that word was stale.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of `unadmit` and `admit` in one second, the earlier came back, for 7 phones of 8. | Two words that were put aside were ranked by their second, their end and their bytes. | They are ranked by their stamps. | `OfTwoOrdersInOneSecondTheLaterIsGivenAgain` |
| After a lost disk, an ended admission came back, from a backup or from another giver. | The router denied its own ending, which it no longer knew. | A router that starts with no disk denies no order from before its start. Its word is an ending with that order's stamp. | `NoRevocationRevivesWhatTheMemberEndedBeforeItLostItsDisk` |
| A restore onto a sound router brought back an ended admission. | The backup had a word put aside, which the router had since replaced. | That is taken only while the order in the router's name is still in doubt. | `ABackupBringsBackNoWordThatTheMemberHasSinceReplaced` |
| A lamppost's reboot ended 16 of 48 admissions that all had agreed on. | One write had several forms of an order, in any order. A start cannot compare eras, and ranked the bare form anew. | Only a name's last form is written. | `AStartRanksNoOrdersAnewThatWereRankedBeforeIt` |

**Cost.** In doubt, the phone is not admitted. So if a member's disk is lost or late, what a thief did to a phone under its id while it was off leaves that phone to click again.

**Left, by reading.** A router that comes back with an *old* disk, or restarts before it has caught up, cannot tell its own later ending from a thief's. The next `revoke` gives its older order again.

The tester's four tests on real daemons are in `test_orders_after_revoke.py`.

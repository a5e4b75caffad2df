# `revoke` gave an older order again

**Found by** a tester (a model), on real daemons.

**How it showed.** After a merge, or a boot with a late disk, a router confirmed `unadmit` and `admit` for one phone within a second. The next `revoke`, of any router, often ended that admission everywhere. With the orders the other way round, it brought an ended one back. It also revived an admission that a router had ended before it lost its disk, if that router had restored an earlier backup, or another had given the admission. No disk need be lost, if a backup from before one `revoke` is restored before the next.

**Cause.** After a revocation each router gives again the word that it has put aside. `OwnOrders::put_aside` merges a new word by `rank()`. Both words have the same second, and `on_kept` has just given them the same end, so their bytes decide. `ExpiringFile::on_found` takes a backup for a late disk, and so its order for the last word. It also brings back a word that was put aside then. With no word at all, the router's denial loses to the other router's earlier order.

**Still open.**

**Test.** `test_revoke_keeps_the_later_of_two_orders_of_one_second`, `test_revoke_revives_no_ended_admission_from_a_backup` and `test_a_restore_onto_a_sound_router_undoes_no_order_at_the_next_revoke` are expected to fail.

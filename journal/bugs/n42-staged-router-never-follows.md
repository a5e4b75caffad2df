# N42: a staged router never follows a switch

**Found by** the operator tester (a model), on real daemons.

| How it showed | Cause | Fix |
|---|---|---|
| The router was off for its switch and the next. | Only the last order was kept and announced. | Each order is a notice of its own. The last eight are kept, and take turns in the Hellos. `switched` keeps them too, so that `--stage` refuses them. |
| The change included `mac_algorithm`. | The label came in Hellos that failed the MAC check, and was not even sent to a router that failed it. | It is sent to such a router, which reads it if it is authentic under either algorithm. |
| The disks were full at the switch. | The order was saved nowhere. | `--stage` writes the next `switched` ahead, the switch only renames it, and a daemon that starts gives the order again from it. |
| The router was staged after it had heard the others. | It compared labels only when what it heard changed. | It compares at every poll, and learns of a stage within a second. |

**Cost.** A router that missed several switches takes up to 8 s more to follow. A multicast packet with a bad MAC is parsed.

**Tests.** `test_a_router_that_missed_two_switches_follows_the_first` and `test_a_router_follows_an_order_that_full_disks_lost_though_it_is_staged_later`, in
`tests/system/test_hold.py`.

**Later.** A change that turned authentication off was not followed, since an unsigned Hello must not order a switch and a label can be guessed. Routers that still have the key now give that order
under a second name too, a keyed hash of the label. Only that is believed unsigned; it has 31 bits, and takes one of the eight places for each key. The tests are
`test_a_router_that_missed_the_end_of_authentication_follows` and `test_a_router_without_the_key_cannot_order_the_end_of_authentication`. A change of key was [not followed either](n87-missed-change-of-key.md).

**Still open.** A router that still runs 0.3.0 cannot follow a change of `mac_algorithm`, of every key, or to no key.

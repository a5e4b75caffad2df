# A confirmed order was on one disk only

**Found by** a tester (a model), who lost two admissions whose router was killed 0.3 s later and wiped. That run was not traced, but the code allows just that.

**Cause.** An order was confirmed when its own router had synced it. News of admissions leaves at most once a second, and the neighbours then take up to 5 s to save it. A ban left at once, but nothing waited for it.

**Fix.** The order travels as before. Its router asks another whether that has the same checksum: of the phone's admission, or of all lasting records. If so, that router syncs and answers. The question is repeated, since it may outrun the record.

| Option | Outcome |
|---|---|
| Wait for the channel's receipt | Rejected. It shows only that a neighbour's memory has the order. |
| Ask every neighbour | Rejected by arithmetic. At 250,000 admissions a day and 8 kB a write, each of the portal's neighbours would write 2 GB a day. |
| Name a lasting order's records in the question | Rejected. An order that is given again changes no record, and would be confirmed with nothing checked. |
| Ask the phone's router, or else one neighbour in turn | Chosen. The phone's router saves the admission at once anyway. |

**Wrong guess.** That the neighbours would do as the fallback. `test_a_stalled_disk_is_shown_and_stops_no_routing` has one neighbour, whose disk hangs. After half a second, four routers beyond the neighbours' number are now asked too.

**Cost.** A round trip and a second sync for each order. In one audit with crashes and a blackout, all 651 orders were confirmed, in 6 ms at the median, 41 ms at p99 and 3.8 s at most. The old code was not timed. An order that every other router refuses now ends with status 1 after 8 s, though it is in force at its router. Four tests had expected 0 there.
So does any lasting order at a router whose lasting records differ for good from all those near it.

**Not covered.** A router with no neighbour confirms alone, as it does a lease. `switch` with no operator's key waits only half of its delay for either disk, and then answers.

**Tests.** `test_a_confirmed_order_outlives_its_routers_disk_and_a_blackout` and `test_an_order_that_no_neighbour_can_save_is_not_confirmed`. All five cases failed before.

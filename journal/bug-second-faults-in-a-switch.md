# A switch that meets a second fault

**Found by** the tester of the operator's tools (a model).

**A lifted ban came back.** The records for 0.3.0 gave every ban the latest stamp, which beat an unban made elsewhere. Each ban now keeps its own (`ALaterBanDoesNotRenewOneFromTheLastRelease`).
The cost, from reading: after going back, a ban loses to a higher-stamped unban of that phone that it had not heard of, as it does in 0.3.0.

**Refused settings did not go back** if the first start was cut short, since systemd does not retry an exit with 2. They now go back whenever the start before, during the trial, did not end in a clean stop
(`test_refused_settings_go_back_though_the_first_start_was_cut_short`).

**Open: crashes are not counted on a full disk,** where `starts` cannot be written. `test_crashes_are_counted_on_a_full_disk` is expected to fail.

**Open: a router that was off does not follow a switch back to 0.3.0 if the others have a second key.** From reading, the one order that 0.3.0 keeps is then that key's password.
`test_a_router_that_was_off_follows_a_switch_back_by_routers_with_a_second_key` is expected to fail.

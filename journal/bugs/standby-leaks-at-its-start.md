# A standby that starts sends phones out by its own uplink

**Found by** the clients tester (a model), on real daemons. 0.3.0 held in the same runs; why was not traced.

**How it showed.** After a `switch`, or a standby's restart while its link faded, phones' packets left with the standby's public address. The server answered with resets, which ended their connections. The roles never changed.

**Cause.** The daemon took the refusal out of the phones' table as soon as its uplink had a route, whatever its role. Only Babel's default route kept a standby off its uplink, and a new daemon may not have heard that yet.

**Fix.** A border with a preference keeps a blackhole there while it is not active. It is not an unreachable route, whose errors would reach phones and count against an uplink that needs a firewall mark.

That first fix cut every phone off for 5 s when the only border was given a preference and restarted, as its tester (a model) found. So a border that has caught up, and knows of no other, opens its uplink too.
Both versions opened it for good, so a standby that had once been active, or had started first, still leaked. The same tester found that. Each decision now opens or closes it.

**Cost.** Where there are two, a border's own phones wait for the internet until it is active, as all others do: 5 s after a first start. After a restart that is not graceful, the active border forwards nothing to its uplink until it has caught up.

**Test.** `test_a_standby_that_starts_sends_no_phone_out_by_its_own_uplink`, `OnlyBorder.KeepsForwardingWhenItIsGivenAPreference`,
`Borders.OneThatIsRelievedClosesItsUplink` and `Borders.AStandbyThatWasReadyFirstClosesItsUplink`.

# Connections that hung, with several borders

A phone kept TCP, calls, fragmented datagrams and idle connections open in both families, and began three short flows a second, through some twenty kinds of fault at three providers.

| What hung | Cause | Fix |
|---|---|---|
| TCP whose border had rebooted, or had a new address | The firewall dropped every segment that had no translation. | It resets one that comes again after a pause, if this border is its exit. |
| TCP of a `nat = false` border beside others, after an outage of 2 s | Untranslated flows move at the first doubt, and it moved into a NAT. | A flow is bound if either exit translates. |
| TCP with `nat = false`, after a clean restart of its border | A few segments left by another border. The first then took every answer for an acknowledgement of unsent data. | `nf_conntrack_tcp_be_liberal` |
| A router's own full datagrams, and its own TCP at a lost exit | "Too big" and the reset were routed into the mesh. | They go to its kernel. |

**When to reset.** A reset of every unknown segment would turn a moment's wrong default route into a lost connection. A reset of only those that name the exit would leave a lone border's phones
hanging, since nothing is wrapped there. The border's set of flows cannot decide alone: after a change of address it still has the flow. So BPF says whether a reset is allowed, and conntrack whether it is due.
It says so in the source MAC address. A mark would be seen by the operator's rules, and the kernel clears the priority on the way in. The cost is a second search of the set's row for each IPv4 segment, which was not measured.
A phone that sends nothing is not told.

**Wrong guesses.** The audit showed packets ending at the phone's own router, which looked like a fault in steering. Its tracer did not know a wrapped packet, so every path seemed to end there, and the killed router was really on it.
A cut of 12 s that cost a call only 1.8 s was no success: the tests cut links with a firewall, which BPF runs before, so only control frames were lost.

**Two deauthentications** in the audit had nothing to do with exits. In one, a rival's location outran its claim, and the phone was thrown off before there was a conflict to report. The router now waits 0.2 s.
In the other, two starting routers both listed a sleeper, and the stand-in for hostapd gave no `connected_time` to tell them apart.

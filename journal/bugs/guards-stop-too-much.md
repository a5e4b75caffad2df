# The guards stopped too much, or too little

**Found by** the phones testers and the tester of older cases (all models).

| How it showed | Cause | Fix |
|---|---|---|
| A phone that scanned by ARP cut off one phone in 512. | Budgets were shared by a hash. | A bucket names its sender, and is free again once it is full. A row has four, and a salted hash picks the row. ICMP errors had 64 shares, and now have such buckets too. |
| A service that was bound to `access` answered nobody. | The kernel asked for the phone, and never got the answer. | It gets a holder's ARP reply for its own address. In IPv6 it gets a holder's advertisement, and the pool has a last route by that interface. |
| A VPN on UDP port 67, 68 or 546 did not work. | The guards of DHCP ignored the destination. | They spare the internet. |
| A phone at a border's own access point kept its DSCP. | Only the ways to the mesh and to a phone cleared it. | `access_in` clears it. |

**Cost.** 32 kB on each router.

**Tests.** `test_what_guards_let_by.py`.

# Connection tracking was not as the code assumed

**Found by** the tester of specifications, the exits tester and the phones tester (all models).

| How it showed | Cause | Fix |
|---|---|---|
| Two phones filled the table, and the border said `working`. | Linux allows 8 entries for each MB on a small machine. | It is raised to 512 for each MB. Over 90%, the border is doubtful and has a fault, and each phone is cut back to a 64th. A limit by `ct count` was not chosen, since it needs another module and costs every new connection. |
| A lost translation was never reset. | `tcp_loose=0` | It is set. |
| Only 511 phones could call one server from port 500. | Linux gives a low port only another low one. | The NAT names all ports for such UDP. |
| An answer 75 s after the phone's FIN never came. | `close_wait` lasts 60 s. | Two hours |
| A connection that idled after a doze was forgotten in five minutes. | Three like segments date it by `max_retrans`. | Two hours, and for `unacknowledged` too |

**What is left.** A phone that is cut back loses whichever connections the kernel lists last. The raising of its size is untested, since Linux refuses it inside a network namespace.

**Tests.** `test_tracking_is_set_as_the_firewall_needs_it`, `test_one_phone_cannot_fill_a_borders_table_of_connections` and `test_a_border_whose_table_of_connections_is_nearly_full_is_doubted`.

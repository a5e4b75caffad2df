# With no way out, a new connection hung

**Found by** the tester who played an engineer (a model). After the only border with IPv6 lost power, `wget` of a name with both addresses took 70 s.

**Cause.** The lost default route stays as a trail for five minutes, since the border may only be restarting. Packets vanish at its end.

**Fix.** The programs know since when a family has had no way out. After 10 s they answer a repeated SYN with "unreachable".

**Wrong guess.** The first try dated the loss by the kernel's route, which a trail leaves as it is.

**Not chosen.** Refusing the first SYN: a border whose daemon is stopped still forwards, and no lamppost can tell that from a dead one without trying.

**Cost.** The refusal takes the phone's first timeout, usually 1 s. Behind a stopped border, a connection whose first SYN is lost now fails.

**Test.** `test_with_no_way_out_a_new_connection_is_refused_at_once`.

**Datagrams still get no error.** A fix was judged only on paper. A repeated datagram shows no loss, so a one-way stream behind a stopped border would be refused. It needs a record, in the programs, that questions go unanswered.

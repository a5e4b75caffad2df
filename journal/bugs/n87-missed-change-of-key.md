# N87: a staged router never follows a switch that changes the key

**Found by** the tester of the border fixes (a model), on real daemons.

**How it showed.** A router that was cut off at the switch said "different key" on its return, and stayed apart until it was restarted. If the new key was in another file, a restart did not help.

**Cause.** It learned the new key only at a start or a reload, and only from the file that the held configuration named.

**Fix.** `--stage` saves the change's keys in `held/next-keys`, and the daemon reads them with the label. They vouch for the order to switch and for nothing else, so a held router no longer adds
them to those that it signs with.

**Cost.** One more small file, read each second during a hold. A Hello that fails the MAC check and carries an order is checked under both algorithms and both sets of keys.

**Test.** `test_a_router_that_missed_a_change_of_key_follows`.

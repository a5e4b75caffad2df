# A failed trial reset every download through a border

**Found by** the test of a failed switch from 0.5.1, once it had downloads running. All three in IPv4 were reset, and none in IPv6. 0.5.1 has the same code.

**Cause.** A router that goes back cleans the kernel, since the held program may not know what the new one left there. That removed the
border's firewall too, and with it the NAT. Until the held daemon had started, a server's segments came to the border's own address, and its kernel reset them.

**Options.** Cleaning nothing works for today's two releases, but a trial may fail just because of what it left in the kernel.

**Fix.** Going back cleans all but the firewall. The next daemon replaces that in one step, or removes it if it is no border.

**Cost.** None found. The cleaning still stops phones' packets, for 3.2 to 3.6 s in the test.

**Test.** `test_a_failed_trial_goes_back_and_loses_nothing`.

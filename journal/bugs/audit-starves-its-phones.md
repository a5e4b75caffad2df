# The audit's short run was void on a busy machine

**Found by** CI, which refused a submission for it and did not say why.

**How it showed.** A failed run of that test, from the time of CI's, had left its record. It breaks no promise, and is void: the phones were delayed by 0.91 s, and the limit is 0.5 s.
From t=72.9 to 73.8 the record has three rounds of probes and many requests, but no answer of any kind, while every daemon answered on its control socket. The same happened twice near t=27.

**Cause.** The phones' thread ran timers until none was due, and only then read its sockets. A round of probes sets the next for 0.2 s after its own start. It took about 0.09 s in that run,
and twice that while the audit was starting `nft` or `tidemeshctl`. The next round was then due at once, so nothing was read until the machine eased.
The run shared the machine with 23 other tests, most of them runs of the lab, whose threads have real-time priority. The audit's own list asks for two cores to itself.

**Fix.** A turn runs only the timers that were due as it began, and then reads. A timer's lateness now counts as a delay too, so the limit is no easier to meet by other means.
The short run has a stage of its own, after `procs`. Its failure gives the verdict and each broken check's first finding in the summary of `./test`. No limit, seed or workload changed.

**Cost.** `./test` takes about 3 minutes longer.

**Test.** `tests/audit/test_loop.py`, and the tests of the failure's lines in `test_daemons.py`.

**Guessed wrongly.** The first suspect was `large_is_firm`, which had broken once before. The record has two quiet spells in its logs of about the delay's length, and neither was the delay.

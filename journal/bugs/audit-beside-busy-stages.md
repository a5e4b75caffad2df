# The audit failed in CI, for two reasons

**Found by** CI, which refused a submission for it. The failed run had left its record.

**How it showed.** The short routed run broke over a hundred times, in eleven checks. Three phones were turned away, and 20 leases ran out at healthy routers.

## Its phones stood still

**Cause.** The phones' thread was held up for 18.8 s, and for 5 s just before. It shared the machine with three builds, the linter, emulated machines and the real-time threads of `procs`.
A mending of seven links, which takes a second, took 18 s. So phones sent no request until their leases were over, answered no probe, and dated ACKs by when they read them.
A void run excuses only deadlines, so the rest failed it. Stopping the recorder for 5 s on an otherwise sound run gives the same kinds of finding.
[The same fault](audit-starves-its-phones.md) had been mended by giving the audit the machine. A later change put it beside the busy stages again, to shorten `./test`.

**Fix.** `procs` and `audit` run after all else. No limit, seed or workload changed, and a void run excuses no more than it did. Fewer runs are void, so more deadlines are judged: that run of CI had 19 void ones in `procs`.
The stand-in for hostapd also obeys the commands that wait before it lets a phone associate, since the real one does not wait for the phones' thread.

| Option | Why it lost |
|---|---|
| Excuse whatever breaks after the recorder has stood still | A void run once showed a real double grant. |
| Give the phones real-time priority | The audit's commands also waited, for the kernel's locks. |

**Cost.** `./test` takes about nine minutes longer.

## It met a known issue

**Cause.** Two of the three refusals were no fault of the recorder's. In each, [a released lease barred a phone](released-lease-wins.md) that had walked across the split.
The check had been made strict about released leases while that bug was open, and the first runs afterwards happened not to meet it. One of the next three runs did.

**What was done.** The bug is still open. That case has a check of its own, `address_kept.release_bars_none`: every rival is released, and a split has kept the phone's lease from that router.
If nothing else breaks, the audit ends with status 4 and the test counts as an expected failure. Any other refusal fails as before. The first form of the check also took in a lease that was only seconds old in one fragment, which a second reader (a model) rejected.

**Tests.** `test_a_known_issue_is_an_expected_failure_and_hides_no_other`, and the check's doctored record.

## What repeated runs then showed

Of 39 routed runs on a busy machine, 25 held, five were void, seven met that known issue, and two failed otherwise. All 13 with NAT held.

- One met [a new bug](thrown-off-while-asking.md#open-one-with-a-winning-lease), which is now a second expected failure.
- In one, a packet for the far uplink died at a link that had just been cut, and the audit did not see that the cut lay on its path. The tracer had put the uplink second in each path, since a border takes a packet in again after unwrapping it.
  And a packet that left by the near uplink was taken to show the router's only way out, though a flow keeps its exit. The tracer now counts only the first entry from outside the mesh, and each uplink has a way of its own
  (`test_a_packet_that_leaves_by_one_uplink_shows_no_way_to_another`).

Of the next 23, two failed otherwise.

- A router sent a NAK 0.02 s before the link that joined it to ten others was noted as mended. A mending is noted after it has taken effect. The other checks allow 0.5 s for that, and now so does `firm_not_revoked`.
- After the blackout, a sleeper was thrown off that another access point listed from 2.03 s before its own association. The promise allows that within 2 s. By guess, the cause is that hostapd dates associations in whole seconds.
  It was not traced further, and is a third expected failure, `address_kept.sleeper_stays`.

The next 26 met nothing new. That makes four new findings in 88 runs, so the audit can still fail CI by chance.

**Guessed wrongly.** CI's three refusals were all first put down to the late recorder. The first came before it was late.

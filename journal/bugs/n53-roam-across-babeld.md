# N53: a phone that roamed across babeld was never reached

**Found by** the clients tester (a model), on real daemons.

**How it showed.** With plain routes, a phone walked to a router beyond babeld. The old router went on delivering to it for as long as watched, 45 s.

**Cause.** The old router let go only when it heard a rival origin, and babeld passes on only its best route. Where the old route was no worse, no rival was ever heard.
The old router also ignored a rival /64, which is all that BIRD 2.0.12 learns from tidemesh.

**Fix.** A router that has a stock neighbour, or any route from a router that its mesh does not know, asks each quiet phone whether it is there. After two unanswered probes, the phone's route becomes a last resort.
Any other origin then wins and reaches the old router, which lets go. A sleeper keeps its route. A rival /64 counts as a rival /32 does.

**Cost.** On those routers alone, each phone gets a probe every 2 to 3 s, and a sleeper every 10 s. Such a roam takes some seconds, and over 10 s after a very short stay: the stock router is the border of a fragment, so the promise of 2 s does not cover it.
A router that is not beside the stock one, and hears no route at all from it or from beyond it, does not ask, so the bug remains there; that case of the test is expected to fail. Asking in every plain mesh would close it, and was not tried.

**Tests.** `test_packets_follow_a_phone_across_babeld` and `test_a_phone_that_answers_no_probe_keeps_its_packets_across_babeld`. No test has a roam across BIRD.

**A phone that sleeps just after such a roam.** The tester of the client fixes (a model) found that it is not reached, as in 0.3.0. With babeld's default timers an awake phone took 11 to 18 s, and not the 5 to 15 s first documented.
That is longer than the 10 s that a new route had to win, so both routes became last resorts, and the old one kept the packets. A longer time would slow every roam after a short stay.
So a route waits longer, up to 2 minutes, only while a neighbour still offers another origin's last resort: babeld stops offering that once it has changed over.
`test_packets_follow_a_phone_that_sleeps_after_a_roam_across_babeld` slows babeld's smoothing, since with the default the phone was reached in 2 of 6 runs without the fix.

The tester also saw the reverse once: a phone that came home and slept was given up for the router that it had left. The 10 s now start again whenever the phone asks for the gateway, which should end that, and has no test.
It can put off a roam by up to 6 s.

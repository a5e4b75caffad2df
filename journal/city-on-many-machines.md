# A city of real daemons on many machines

## The questions

On one machine of 32 cores, `storm` with 1,200 routers and NAT is always void, and [breaks `roam_reached`](bug-storm-on-a-full-machine.md). 5,000 daemons do not fit there at all. Only more machines can answer these:

1. Is a city's `storm` of 1,200 routers and 60,000 phones valid when its daemons have cores to spare, and does it then hold every promise? Ten machines of 8 cores should do.
   Must machines have whole districts for their letters to be on time? How much processor time does the burst at the cut take? That sizes the next.
2. Do `storm` and `rush` hold with 5,000 routers and 250,000 phones, also when a machine is lost, and when all lose power?

The first three runs left two more, for 20 and 40 machines. Is a run valid if each machine has whole districts, or if its cores never sleep? And how does the burst grow from 1,200 routers to 2,400?

Those were void too, so 36 machines try once more for a valid run: 30 districts, on the 30 machines that keep time best. They also rehearse a city's power cut, before one of five times the size.

That was valid. Before the whole city, one of half its size, on 60 of 68 machines, is to show whether 40 routers still fit a machine.

# K22: phones are not reached on a full shared channel (open)

**Found by** the lab.

**How it shows.** `ferry --routers 120 --channel-kbps 6000` breaks `roam_reached` on five of the seeds 301 to 306, 1 to 1,153 times.

**Cause.** The lab's probes and the routers' own messages together [need more air than there is](probes-on-shared-air.md). Nothing was tried since.

**Not run again.** `storm --routers 400`, `arrivals --slow 40` and the community maps, which broke the same promise.

**Test.** `ferry-on-a-full-channel`, expected to fail, has 30 routers on 1.7 Mbit/s. It broke on all of 24 seeds.

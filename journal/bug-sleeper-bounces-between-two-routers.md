# Two routers take a sleeper's route from each other, and it is thrown off (open)

**Found by** the explorer, seed 863005664 with `--sleepers`.

**How it shows.** A sleeping phone associates with another router, and is back at its own 31 ms later. Both list it. One of the two paths between them has a delay of 63 ms.
Its route changes sides every 0.4 s or so. After 4.5 s its own router deauthenticates it, and it comes back with the same address.

**Cause.** Not proved. A router takes an answer about a phone to have been given halfway through the round trip. With unlike delays each way, that can be out by more than the 31 ms, and both may think that they saw it last.
No fix was tried.

**Test.** `sleeper-that-bounces-between-two-routers` has 75 ms. It is expected to fail, and does on 8 of 20 seeds.

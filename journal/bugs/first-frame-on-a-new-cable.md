# A test's first frame was lost on a new cable

**How it showed.** Once in CI, a station's only DHCP request to a ready router had no answer in 30 s.

**Wrong guesses.** A pause of up to 3 s, or syncs of up to 2.5 s, made the daemon drop none of 48 requests.

**Cause, as far as it was shown.** Linux acts on a new carrier from a work queue, and drops frames until then. With 24 tests at once on
a busy machine, a frame sent just after `Network.phone` was lost in 3 of 198 tries. CI's own failure left too little to prove that it was this.

**Fix.** `Network.wire` waits until both ends are up. None of 150 frames was then lost.

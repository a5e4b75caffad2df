# The last address stayed on loan for a phone that never got it

**Found by** the explorer, `--slow` seed 720001184.

**How it showed.** A crowd used up a side's share of the pool over thin links. One address stayed unused for 26 s, through 38 recalls, while phones waited.

**Cause.** The steward's answer was lost, and the borrower never asked again, though it kept the loan as one that it might use. Each time that the router's belief in a full pool ran out, another phone
renewed it first. The unit test showed a second cause: once a lender had been silent for longer than the longest timeout, each new round passed it over before asking it.

**Fix.** A search whose last lender has not refused goes on though the pool is believed full, and a new round asks that lender again. The test fails with either half alone.

**Cost.** Such a phone's searches are not held to one in 0.5 s.

**Test.** `LastAddress.IsAskedForAgainThoughOtherPhonesFindThePoolFull`.

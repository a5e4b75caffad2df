# Unit tests of bans, history and borders that had never failed

**Found by** breaking the code on purpose in 39 ways, one at a time (a model). Four breaks went unnoticed, and three tests failed for none.

| Break | Why no test failed | Mended by |
|---|---|---|
| The history ignores a pause, or the 10 s after a merge | The moments asked about were in doubt anyway, for a lease that followed within 5 s | Asking about earlier moments too |
| Old history is removed on one reading of the clock | Only steps within a boot were tried, which another rule covers | `ABootWithAClockThatIsFarAheadErasesNothingInItsFirstDay` |
| A border gives way to a standing from before a split | Fresh standings always came in time | `NoneGivesWayToAStandingThatDoesNotKnowOfIt` |

`OneWithAnEmptyDiskMeetsItsOwnOldStanding` checked that the routers agree, and now also checks on which standing. No fault was found in the code.

`test_history_says_who_had_an_address_and_when_it_cannot_know` could fail by chance: a stall of the keeper within 15 s after a moment rightly puts "nobody" in doubt. It now takes each moment
only once no later stall can touch it.

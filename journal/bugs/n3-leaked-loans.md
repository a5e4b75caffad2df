# N3: failed saves leaked loans, until healthy routers stopped lending

**Found by** the leases and stress testers (each a model), apart.

**How it showed.** One disk was full while phones kept asking there. Its neighbours then told every borrower to ask later, and firm leases in their
arcs ran out at healthy routers. Mending the disk or restarting did not help, and nothing was logged.

**Cause.** The loan was spent before the save, so a failed save left it at the steward for a lease and 3 minutes. At 4,096 a steward lent nothing more.

**Fix.** A loan is given back if its claim cannot be saved, even when the exchange has ended meanwhile. Whenever a steward is asked for an address, it also recalls two loans
that have been open for 20 s, which clears those on 0.3.0's disks. A recall cannot end the older loans of a phone that has since got the address, so a full steward keeps only the
latest for each phone, address and borrower. If it is still full it reports `loans_full`. A welcome no longer adds a loan that is there already.

**What the model added.** With a check for leaks, it at once found two more ways: a GiveBack that overtakes its Borrow, and a repeated Borrow that comes after its claim. The recall ends both.

**Cost.** Two small messages for each loan that stays open for 20 s. A router whose disk fails still borrows, so each try of its phones may cost a lender one write.

**Tests.** `Loans.OneWhoseClaimCannotBeSavedIsGivenBack`, `Loans.OneThatIsNeitherUsedNorGivenBackIsRecalled`, `Loans.AStewardThatStartsFullSaysSoAndRecallsThem`,
`Loans.RepeatsForOnePhoneMakeRoomWithNoWordFromTheirBorrower`, `model.failed_save` and `model.without_given_back`.

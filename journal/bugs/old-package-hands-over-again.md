# Installing 0.5.0's package again did not go back

**Found by** the tools tester (a model). After `update` and an install of the new package, as the changelog says, the old package ran the new program.

**Cause.** An update names the installed program that it replaces by a checksum. A later package only ignored the update, so the old one matched again.

**Fix.** An installed program that starts and does not match removes that checksum. It does not during a hold, since the operator may still put the old files back. The update's settings stay.

**Test.** `test_the_old_package_runs_when_it_is_installed_again_after_the_new_one`.

## A bundle showed as installed, though its program did not run

A tester of the fixes (a model) found this. A router whose package is later than a bundle takes only the bundle's settings, so that a new router is not taken back. It cannot tell that from a bundle that was signed in advance as a way back. `update` now names each such router, and says to sign the bundle anew. `test_a_later_release_that_was_installed_since_takes_only_the_settings` asserts that.

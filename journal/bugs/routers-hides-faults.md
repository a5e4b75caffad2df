# `routers` showed no router's faults

**Found by** a model, in going through what is only logged.

**Cause.** A survey's row had no place for them, so an operator had to ask each of 1,200 routers.

**Fix.** The row ends with their count, which 0.5.0 skips. The texts are too long for a survey.

**Cost.** A router makes up its `status` for each survey that it answers.

**Test.** `test_the_list_of_routers_shows_a_fault`.

**The first fix showed a fault only in an empty note,** as the tools tester (a model) found. So a district that had not run `enrol` showed none. It now follows any other note (`test_another_note_hides_no_fault`).

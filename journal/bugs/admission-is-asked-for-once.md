# An empty router asked for a phone's admission only once

**Found by** `test_an_empty_router_serves_an_admitted_phone_before_it_has_all_admissions`, once, on an overloaded machine. The log showed that the
router's only link had gone down and come back as it started, and the phone was then still shut out after 30 s.

**Cause,** by reading. A router that is catching up asks for an arriving phone's admission ahead of the rest. The question went to the neighbours of that moment, and was lost with the link.

**Fix.** It keeps up to 1,024 such names until it is level with its neighbours, and asks again as each pull begins. That costs at most 4 kB a pull.

**Test.** `Admissions.WhatCannotWaitIsAskedForAgainOnceThereIsALink`.

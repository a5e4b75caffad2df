# Dead connections filled a set, and a full set lost flows

**Found by** the exits tester and the design review (both models). A phone with 13 open connections had a full set after servers had reset 360 others. A page that opened at a roam pushed out 13 to 16 of 60 connections.
In a full set a call found no place, and new connections waited for a lost exit. A call that only listened for 190 s was forgotten.

**Cause.** Only the phone's packets dated or closed an entry. A set had 112 places, and the overflow that stood for the rest was trusted.

**Fix.** Answers date and close entries, at the router and the border. Closed means a reset or a FIN each way, and a lone SYN lasts two minutes. A set grows to four pages, each with 0.5.0's layout.
After that the oldest TCP hint goes, and a live datagram flow never does.

The design was to refuse a datagram flow that finds no place. The overflow was kept for those instead, since a refusal would be a new outage, even with one border. A border still has one page for a phone.

**Tests.** `PhonesFlows.AreSoonForgottenOnceDead`, `LiveOnAnswersAlone` and `OutlastTwoIdleHoursEvenIfHalfClosed`; `FullSet.*`; `Handover.*`; the scenario `provider-dies-beside-a-paused-border`.

**Cost.** A lookup for each packet from the internet, at its border and at its phone's router. Up to four times the memory for a busy phone.

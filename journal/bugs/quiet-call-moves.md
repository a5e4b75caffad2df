# A quiet call moved when nobody in reach knew of it

**Found by** the explorer and by testers (models) of 0.5.0, where it was a known issue. A call of one packet a second changed its public address as it crossed a split, or as it left a dead router while its border was paused.

**Cause.** Only the old router and the call's own border knew of it. With both out of reach it looked like a new flow, which must get out in 2 s.

| Option | Verdict |
|---|---|
| A phone's location lists its borders | Judged on paper. It says where a flow may be, and not which flow, so a listed border that is silent bars the phone's new flows too. Routers of 0.5.0 would drop the list at each hop. |
| Copies at the old router's neighbours | Judged on paper. They may be beyond the cut too. |
| **Copies at all borders** | Chosen. A call can move only to a border that is in reach, so the one place that matters always has the copy. |

**Fix.** `Mirror`. A border finds calls as it sweeps its sets, and sends each other border its log from the last receipt on. Answers and notices carry the copies in a trailing list.
A flow that is used for under a second is not copied, since a storm has thousands of those. Copying them in spare time was judged on paper: they would crowd calls out of a border's answers. The border keeps its own calls too, so a full page no longer loses one.

At first a lost border's copies were kept for an hour. A tester (a model) showed that a VPN with a fixed port then waited 34 s after a lamppost died, for a border that had long been off. They then went three minutes after the loss,
so a quiet call that crossed an older split still moved. Now those minutes begin only once the phone's location is in reach, or gone (`silent-call-crosses-an-old-split`).
The price is that wait of 34 s for a VPN whose phone was last seen at a router that is off too.

A running call also failed the test of rhythm. Its phone's second ARP request began the test again just before its end, and a blink off the air then made it look new. A request now only forgives a pause, and a stream that breaks off is tested again.

**Tests.** `silent-call-crosses-a-split`, `quiet-call-leaves-a-dead-router-while-its-border-is-paused` and `running-call-fails-the-rhythm-test` each went from 20 failures in 20 seeds to none. `Mirror.*`.

## Six more

| What showed | Found by | Cause | Fix and test |
|---|---|---|---|
| A stream that began at a roam just after a merge waited 35 s, with every border in reach. | The phones tester (a model) | For 10 s after a merge no answer counted, and nothing ever freed a stream that waited. | One that all borders disown is new. `Waiting.IsNotForAStreamThatEveryBorderDisownsJustAfterAMerge` |
| A flow with no exit moved among four restarts. | The explorer | For 3 s the kernel keeps a best exit that has been lost, and gave it that. | It waits for the borders' word. `found-best-border-flickers-beside-a-flow-with-no-exit` |
| A quiet call that had come to a lone router moved as that rejoined. | The explorer | It was taken for new, and left along a trail before any border could be asked. | With nobody to ask, a phone in doubt has its unknown flows wait. `found-quiet-call-resumes-as-a-lone-router-rejoins`, from 9 failures in 20 to none |
| A flow left along a trail by a paused border, and moved a second later (seed 910244). | The explorer | It had no exit, and that border could not claim it. | An answer binds it to the border that it was sent to. `PhonesFlows.ThatAreAnsweredWithNoBorderInReachKeepTheLastExit` |
| A call returned to a paused border, and moved as that resumed (seed 8101687). | The explorer | A long pause takes every link down for a moment, so the border's own word was that of all in reach. | No search ends in the next 0.5 s while a border is missing. `found-call-returns-to-a-border-that-resumes-alone` |
| A quiet call resumed just after its new router had lost every border (seed 8101914). | The explorer | For 3 s the kernel keeps the last best exit, and that did not count as nobody to ask. | It does. `found-quiet-call-resumes-as-the-last-border-is-lost` |

A flow that is never answered [may still move](../limits-of-exits.md).

**Cost.** With several borders, each sweeps its sets with pauses of 0.5 s and not 5 s. It sends up to 2% of a link, and by arithmetic holds up to 9 MB. Every border now speaks for a dead router's phones that have calls.

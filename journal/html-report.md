# A report that stays quick at 1,200 routers

A full district has 3,600 links, and the page must show two loads for each at every position of the slider, from one file.

The page draws on a canvas, and a frame holds one character for each link or router. The character is the square root of the
load, so that the usual loads of a few percent still differ. Runs longer than 240 s get longer frames. SVG and a charting
library were not tried: the first needs 4,800 elements restyled at each step, and the second would have to be copied into
the repository.

Measured on `generate storm --phones 6000` (1,200 routers, 62 frames), in headless Chromium 156 with no GPU, on a machine
with a load of about 80 on 32 cores, so the times are rough:

| | |
|---|---|
| `report.html` | 877 kB |
| Load | 0.3 to 0.4 s |
| Drawing the links as one path for each colour, median of 21 | 34 ms |
| Drawing each link with its own stroke | 17 ms |
| One step of the slider with the second way, median of 60 | 30 ms |

Batching the links into few paths was expected to be the quick way, and was twice as slow.

Looking at the page found two faults that its tests had not. A journey gave the time from association to the first probe,
and showed 18 s for a phone that was simply not probed until then; it now shows only sampled gaps. And the second fragment
was amber, like a busy link, so that half of the district looked overloaded.

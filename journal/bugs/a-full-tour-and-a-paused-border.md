# A full tour ended at a paused border

A call lost every outbound packet for 10 s (`--most-routers 40`, seed 577501). Its exit had been cut off, and came back after another listed border's daemon had paused. That border's kernel had no route to the exit.

A tour reaches a border that has no daemon from the best border, and goes back by it, since probes have tried only that way. Here that made six stops, and a tour has five.
The way back was left out, so the paused kernel had to send each packet on to the exit.

With room for only one more call at the best border, such borders now follow its own stop, and the others come last. `call-returns-to-its-exit-beside-a-paused-border` failed on 17 seeds of 24, and now on none.

The way back is still left out if the tour has five different borders, or four of which none is the best. That is by reading, and has no test.

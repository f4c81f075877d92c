# The end of an order was lost on fast clocks

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Twelve hours ahead, ending an eight-hour order got 200. On the right time it was in force again.
- **Cause:** An order that seemed to be over was left as it was. A new order on such a clock also dropped the others from the shards, and one after it revived an ended order.
- **Fix:** An order is over if somebody has ended it, or if its end has surely come.
- **Test:** `TestClocksThatAreAheadNeitherEndAnOrderNorLoseItsEnd` in internal/state/control

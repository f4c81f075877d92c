# Changing an order's limit rewrote the night
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A transformer that had been 75 minutes over read "Saved". An order that was a minute old had saved one, and ended orders went on collecting.
- **Cause:** Wear was filed as one sum for six hours, and an order was given every period that it touched. The console summed up only the newest order.
- **Fix:** Protected quarter hours that matter are filed apart, and an order takes those that began in its time. The console sums up each of the last day's orders. See [the decision](../what-protection-saved.md).
- **Cost:** A protected transformer near its limit stores up to 24 parts of wear for six hours, where it stored one. Nights that are already filed stay in whole periods.
- **Test:** `TestAnOrderThatTakesAnothersPlaceLeavesItsResultAlone` in internal/verify/sim/virtual/protectionresult_test.go

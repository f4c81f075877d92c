# A home at its programme's limit was held longer for a later cut

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Heaters that a limit kept out of an evening's event were held for a mean of 71 of its 180 minutes, uncounted and unpaid, under their plans for the morning's.
  After other fixes, five seeds still gave 6.8, 0.6, 5.8, 3.8 and 4.6 minutes. With the evening's cut on another feeder, they gave 3.3, 0, 2.8, 0.5 and 0.
- **Cause:** Those homes had caught up, and waited only for the pace at which a transformer lets homes go. That pace begins afresh with each round, and the later cut brings a round every ten minutes.
  The first guess was that they lacked the feeder's room. Giving them all of it changed nothing.
- **Fix:** From two hours before its recovery is due, a home with no part in the next cut leaves once it has caught up, unless it would fall in step with its neighbours. The same seeds give 0, 0, 0, 0.5 and 0 minutes.
  A home that is still recovering keeps its turns in a cut that follows sooner, as it would without that cut.
- **Test:** `TestALaterCutHoldsAHomeAtItsLimitNoLonger` in internal/verify/sim/virtual

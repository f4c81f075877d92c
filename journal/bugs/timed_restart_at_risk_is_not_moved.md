# A timed restart that had lost its room was not moved

- **Status:** fixed, as far as the ledger has room for the moves
- **Found by:** the review of b74b1ce9. The manual listed it as a limit
- **How it showed:** Ten transformers of 20 timed thermostats were derated to 85% in a cut. On four seeds they were then over their limits for 147, 129, 149 and 168% of their twins' time.
- **Cause:** An end was moved only when its cut changed.
- **Fix:** Each whole round spreads out the restarts of a transformer that is short by over a standard deviation of its forecast. They keep their order and the last moves first, because a moving restart is charged in every minute between its two ends. The same seeds gave 45, 95, 38 and 91%, and the test's went from 189 to 111%.
  Some stay at risk: those too near for a write, those with no room within eight hours of the cut, and those whose next minutes are full of neighbours' warming.
- **Cost:** Recovery took 326 to 495 minutes on those seeds, for 261 to 316. Each move is a write.
- **Test:** `TestTimedRestartsThatLoseTheirRoomArePutOff` in internal/verify/sim/virtual

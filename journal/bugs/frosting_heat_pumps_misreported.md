# On some nights, a feeder of weak heat pumps starts a cut with a wrong baseline

- **Status:** open
- **Found by:** `experiments/band` on `weak-heat-pumps`
- **How it showed:** On two seeds of four, the first quarter hour's report was 0.08 to 0.09 kW a home out. On seed 9401 the baseline began 0.08 too high, and was 0.03 too low 90 minutes later. The cuts' means were within 0.02. The other two seeds were right throughout.
- **Cause:** Not traced. It is all or nothing: without the history's fit of nameplates, which hardly moves the watts here, seed 9401 is right and 9403 still is not. The swing looks like modelled thermostats that have been put in step, as mirrors might be when they start an hour after the first report.
- **Fix:** None yet.
- **Test:** `TestTheReportOfFrostingHeatPumpsIsStillOff` in internal/verify/sim/virtual, which fails once it is mended

# On some nights, a feeder of weak heat pumps starts a cut with a wrong baseline

- **Status:** fixed
- **Found by:** `experiments/band` on `weak-heat-pumps`
- **How it showed:** On two seeds of four, the first quarter hour's report was 0.08 to 0.09 kW a home out. On seed 9401 the baseline began 0.08 too high, and was 0.03 too low 90 minutes later. The cuts' means were within 0.02. The other two seeds were right throughout.
- **Cause:** A weak heat pump runs for hours without switching, and in the cold it draws well under its nameplate. Where the fit of nameplates leaned their way, it was scaled up towards its nameplate, as if it understated its watts. The first guess, that mirrors had been put in step, was wrong.
- **Fix:** A heat pump that reports far less is corrected by its nameplate only once it has switched or fallen behind. See [the entry on promises](../an-honest-promise.md#overstated-watts). The worst quarter hour is 0.03 out, as a mean of 12 seeds. Without this change alone it is 0.054, on three.
- **Test:** `TestWeakHeatPumpsThatFrostAreReportedRightly` in internal/verify/sim/virtual

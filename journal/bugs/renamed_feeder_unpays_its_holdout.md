# A renamed feeder's holdout was paid nothing

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A feeder was renamed before its rows were final, and every home that it had left out got 0.00 kWh.
- **Cause:** A stratum's mean skipped every home that had moved, and a rename moves them all.
- **Fix:** A home's stratum is written down at the draw, and the means are summed over all shards.
- **Cost:** It needs level 8. Rows that were final before keep their figures.
- **Test:** `TestPay` in internal/verify/sim/cluster

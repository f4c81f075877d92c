# A ruling changed final rows, and was paid twice

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A ruling of 8.1 kWh changed about 860 final rows, and added 19.5.
- **Cause:** Credits were scaled at each read, to a report that had the ruling in it.
- **Fix:** The factor goes by the report before any ruling, and is stored before a row is final or a ruling pays.
- **Cost:** Below level 8, `made` is refused for an event whose report goes by its holdout.
- **Test:** `TestPay` in internal/verify/sim/cluster

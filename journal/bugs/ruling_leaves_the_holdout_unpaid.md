# A ruling left the holdout unpaid

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Most rows were held and then ruled `made`. The holdout earned 0.00 to 0.08 kWh a home, and its neighbours over 0.5.
- **Cause:** The mean left held kWh out, and the holdout's rows were final before the ruling.
- **Fix:** They are held with their stratum's, and the same ruling pays both.
- **Cost:** It needs level 8. Rows that were final before keep their figures.
- **Test:** `TestAHoldoutsRowsAreHeldWithTheirStratumsAndPaidWithThem` in internal/decide/settle, and `TestPay` in internal/verify/sim/cluster

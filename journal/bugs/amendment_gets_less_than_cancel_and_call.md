# An amendment can get less than a cancel and a call

- **Status:** open
- **Found by:** the seeded test of mixed events, on seeds 9200010, 9300072 and 9300858
- **How it shows:** On the second, a cut of 94 kW is moved half an hour earlier, ahead of another event's promise of 0.7 kW. The amendment is refused, so the old event stands. Cancelling it and calling again gets 32 kW.
- **Cause:** On the first and the third, a programme's limit leaves the old event's homes one event to serve, beside another that overlaps it. The amendment may use them all, and the other's promise then falls in the simulation, probably as they catch up. After a cancel, the new call may use only a half to two thirds of them, and lowers nothing.
- **Fix:** [Weighing it as if it had been called first](../what-was-shown-is-what-is-booked.md#a-peak-that-is-called-ahead-of-a-promise) mended the second, and does not ship. Nothing was tried for the others.
- **Test:** `TestAnAmendmentStillGetsLessThanACancelAndACall` in internal/decide/owner, which is expected to fail

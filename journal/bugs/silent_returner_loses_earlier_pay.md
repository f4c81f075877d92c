# A home that was enrolled again while silent lost its earlier pay

- **Status:** fixed
- **Found by:** the review of 982751f3
- **How it showed:** One that drew nothing was settled at 1.0 kWh, and credited 0.34 for 1.06.
- **Cause:** Its new stay ignored its last report, so its totals never bounded the estimate.
- **Fix:** The stay begins at that report, and the minutes out of the programme are not booked.
- **Test:** `TestAHomeThatIsEnrolledAgainWhileSilentIsPaidByItsTotals` in internal/decide/settle

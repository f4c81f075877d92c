# A ruling paid less than it said

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** `made --kwh 22.7` was recorded and reported as 22.7, and the rows got 19.0.
- **Cause:** Each row was capped at its baseline, and the ruling's share took no account of that.
- **Fix:** The share is raised until the capped rows add up to the figure. A figure that they cannot reach is refused.
- **Cost:** Such a ruling needs level 8.
- **Test:** `TestARulingsFigureIsPaidWholeThoughSomeRowsReachTheirBaselines` in internal/operate/backend

# A lower rating of booked feeders warned of nothing

- **Status:** fixed
- **Found by:** a trial of the console at 5446114d
- **How it showed:** A peak lost 28% and blamed the forecast. The week ahead offered 0.071 MW where a preview gave 0.019.
- **Cause:** Nothing compared a rating with what was booked, a promise did not record its feeder's limit, and the week's figures were kept through changes of limits.
- **Fix:** The change names the cuts at stake, and a shortfall has the cause `feeder_limit`. Any change of a limit, a rating or a protection order voids the outlooks' figures.
- **Test:** `TestALowerRatingNamesThePeaksThatItPutsAtStake` in internal/verify/sim/virtual, and `TestTheRatingsPage` in internal/operate/console

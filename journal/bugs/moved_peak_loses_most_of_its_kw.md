# A peak that was moved by an hour lost two thirds of its kW

- **Status:** fixed
- **Found by:** a trial of the console at 5446114d
- **How it showed:** A morning of 0.36 MW got 0.13 an hour later, though asking for 0.33 got all. Cancelled and called again, it lost half.
- **Cause:** Whether it lowered the evening's promise was decided by a difference of 0.6% between simulations that differ by 2 to 5% anyway. What the old event had was tried only up to the ask.
- **Fix:** Only a loss [beyond chance](../what-was-shown-is-what-is-booked.md) counts, and an amendment keeps what its event had wherever that is no worse than leaving it.
- **Test:** `TestAMorningThatIsMovedOrCalledAgainKeepsWhatItHad` and `TestAPeakThatIsMovedOrCalledAgainGetsWhatAFreshSeriesWould` in internal/verify/sim/virtual

# A silent inverter under a part cap was booked as off

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With the servers lost two minutes before its end, the last quarter hour of `real-homes` was reported 0.07 kW a home too high.
- **Cause:** A gap expected nothing under any cap below the rating, so the energy went to the minutes after the cut.
- **Fix:** It expects the cap.
- **Test:** `TestAGapBooksAPartCapInTheMinutesThatHadIt` in internal/decide/settle/gap_test.go

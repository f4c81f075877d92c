# A pickup gave no heat to a home that had only its strips

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** At -20 °C such homes had no heat for two hours after an outage.
- **Cause:** Every heater got a schedule, whose turns allow no strips.
- **Fix:** A heater gets none, and loses the one that it has, if its compressor will be locked out or cannot give 70% of its need.
- **Test:** `TestAHeaterThatNeedsItsStripsKeepsNoSchedule` in internal/decide/owner

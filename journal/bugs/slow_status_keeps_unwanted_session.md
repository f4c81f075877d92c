# A late stop is dropped if the new session is still Preparing

- **Status:** fixed
- **Found by:** the review of 3da4de52
- **How it showed:** A charger told a resident's queued stop, began the session that the hub had asked for, and was Preparing for four seconds. The hub did not end that session, and the car drew 7.2 kW.
- **Cause:** Any status with no session passed for the end of the unwanted one, even before that had shown.
- **Fix:** Such a status counts as its end only once the hub has ordered a stop.
- **Test:** `TestAnUnwantedSessionIsEndedThoughItIsSlowToShow` in internal/hub/steward

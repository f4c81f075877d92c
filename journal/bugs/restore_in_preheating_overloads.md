# A restore in preheating overloaded transformers

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 62 to 71 kW on a limit of 58.8.
- **Cause:** A suspension is a cancel, and freed all homes in one minute.
- **Fix:** As for cancel_in_preheating_overloads.
- **Test:** `TestCancelInPreheatingFreesHomesAsThereIsRoomAndCountsTheRest` in internal/decide/owner

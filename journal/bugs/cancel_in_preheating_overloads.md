# A cancel in preheating overloaded transformers

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 62 to 70 kW on a limit of 58.8.
- **Cause:** All homes were freed in one minute, each charged for 15.
- **Fix:** A held thermostat owes its run to the top of its swing, and is freed as that fits the transformer and the feeder. So such a cancel can take two hours, with the homes outstanding.
- **Test:** `TestCancelInPreheatingFreesHomesAsThereIsRoomAndCountsTheRest` in internal/decide/owner

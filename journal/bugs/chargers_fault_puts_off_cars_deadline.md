# A charger's fault puts off its car's deadline

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Four seconds of Faulted, three minutes into a stay, moved the deadline by three minutes.
- **Cause:** Faulted and Unavailable were read as an empty charger.
- **Fix:** They say nothing of the car, and count as time in which nobody watched. The stay goes on, and a car that is found afterwards may have come as the fault began.
- **Test:** `TestWhatAChargersCallsTellOfItsCar` in internal/hub/ocpp, and `TestAChargersFaultPutsOffNoDeadline` in internal/hub/steward

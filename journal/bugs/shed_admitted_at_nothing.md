# Sheds were admitted at next to nothing
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Ten like transformers got 0 to 10 kW, and each gave 24.
- **Cause:** The fall was taken from one simulated run of the free thermostats, and their swing was then taken off as well.
- **Fix:** Devices with no plan count at their mean.
- **Test:** `TestAShedIsPromisedAndExpectedWhatItsOwnHomesGive` in internal/decide/planner/offer_test.go

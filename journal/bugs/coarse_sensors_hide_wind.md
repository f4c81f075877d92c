# Coarse sensors made houses seem slow, and hid half of a wind

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `untidy` was reported 0.12 to 0.19 kW a home too low in its third hour. Capacities were 14% to 27% too large.
- **Cause:** Hourly history makes a house seem slow, and a coarse sensor takes days to mend that. A cut measured the error from its first 40 minutes, found too much, and took it off the wind for the rest of the evening.
- **Fix:** Such houses' pace is corrected together, from ordinary lessons. What held homes show is taken for a draught, which costs heat pumps no efficiency and which thermostats trail. Houses are now known to cool faster, so `untidy` admits 0.80 kW a home and gives about 0.77, where it admitted 0.83 and gave 0.89 to 0.98.
- **Test:** `TestCoarseSensorsShowTheirHousesCapacityWithinTheHour` in internal/decide/forecast/baseline_test.go; `TestGuardsHoldInEveryKindOfScenario/untidy` in internal/verify/sim/virtual

# An opt-out of tomorrow's event took homes out of tonight's too
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The later call was refused as promised, or in the other order tonight got 102 kW and not 200.
- **Cause:** A transformer's orders made one claim, and an opt-out of any of it excluded the home.
- **Fix:** A home serves the orders that it has not opted out of, and its plan ends with them (planner/optout.go).
- **Test:** `TestAnOptOutTakesAHomeOnlyOutOfTheEventsThatItTouches` in internal/decide/planner/offer_test.go

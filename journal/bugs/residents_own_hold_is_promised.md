# Homes under their residents' own holds were promised

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** 13 kW were promised for 7, and the residents were recorded as overriding.
- **Cause:** Only a resident's hold of over a day kept a thermostat out.
- **Fix:** Any that has over five minutes to run does.
- **Cost:** A thermostat is left out of a call even if that hold ends before the cut.
- **Test:** `TestNoHoldIsPlannedThatWouldDoNothingOrTooMuch` in internal/bridge/ecobee

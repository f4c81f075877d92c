# Devices that took no plan were promised, and not named
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Half of the cut was delivered, with no shortfall or alarm, and the next call was admitted in full.
- **Cause:** Only silence made a device unavailable.
- **Fix:** One that leaves a plan unanswered for five minutes is not counted on, and if it reports meanwhile the alarm `device_takes_no_plan` names it.
- **Test:** `TestADeviceThatAnswersNoPlanIsNamed` in internal/decide/owner/past_test.go

# One phase rerated a whole bank
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A row for phase B alone raised a bank of 25 kVA units from 73.5 to 98 kW.
- **Cause:** Phases were joined within a file, and then forgotten.
- **Fix:** The directory keeps the phases' names, and a rating from fewer needs confirming. Merging with stored units was rejected: it cannot tell a unit that is left out from one that is gone. Where no phases are stored, a rise by one or two needs confirming.
- **Test:** `TestARowThatWouldDoHarmInSilenceIsChallenged` in internal/state/control/misread_test.go

# An ask of 80 kW cut 350
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Three of four feeders were silent at the call and returned before the start.
- **Cause:** The ask that was raised for the fourth stayed in the order for every section.
- **Fix:** The order keeps the operator's own ask. After the decision a section aims at its promise, plus its share of what is still missing, and at least a quarter of what it lacked so that its homes are armed.
- **Test:** `TestAFeederThatReturnsIsNotAskedTheRaisedAsk` in internal/decide/owner/aim_test.go; `TestAFeederThatWasMadeUpForIsSparedMostOfTheAsk` in internal/state/control/promise_test.go

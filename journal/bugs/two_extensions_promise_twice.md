# Of two extensions at once, the first was told what the second was promised
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 769 kW were promised of homes that draw 483.
- **Cause:** An owner answered every revision with the promise at the event's latest end.
- **Fix:** The question names the minutes that the revision added, and the answer is the least that is promised in them. Where a section sees both at once, both get the lower figure. A shortening also takes its minutes out of the commitments at once.
- **Test:** `TestEachOfTwoExtensionsIsToldOfItsOwnMinutes` in internal/state/control/promise_test.go; `TestMinutesThatWereGivenUpAreAskedForAfresh` in internal/decide/owner/aim_test.go

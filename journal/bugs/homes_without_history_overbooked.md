# Homes with no history were promised more than they draw
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 171 kW were admitted and 110 cut.
- **Cause:** A promise did not allow for the error of the default model, which all new homes share.
- **Fix:** A promise counts only the sure share of a simulated cut, and plans aim deeper by as much. That costs about 28% of the offer on homes that are wholly new, and nothing once they are known.
- **Test:** `TestNewHomesAreNotPromisedAllThatTheDefaultModelDraws` in internal/decide/planner/offer_test.go

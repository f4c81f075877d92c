# One zone in Fahrenheit had a whole batch of weather refused
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A point of 63 degrees got 400, and no zone was taken.
- **Cause:** The bounds were part of the request's schema.
- **Fix:** The zone is listed as unused, for the reason `impossible`, and the others are taken.
- **Test:** `TestAnImpossibleZoneHoldsUpNoOther` in internal/operate/api/feeds_test.go

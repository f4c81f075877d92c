# A guard that was written wrongly in the query was dropped

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `?dry_run`, and pairs joined by a semicolon, made a real import or ended an exclusion under a stale version.
- **Cause:** `URL.Query` leaves out the pairs that it cannot read, an empty value counted as absent, and the first of two won.
- **Fix:** One check of the raw query comes before every route. A read may still leave a filter empty, as the console does.
- **Test:** `TestEveryRouteRefusesWhatItDoesNotUnderstand` in internal/operate/api/everyroute_test.go

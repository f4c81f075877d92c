# A body on a route that takes none was ignored

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `DELETE /v1/homes/h0` with `{"dry_run":true}` unenrolled the home.
- **Cause:** Nothing read the body of such a route.
- **Fix:** Any body but an empty one, `{}` or `null` gets 400.
- **Test:** `TestEveryRouteRefusesWhatItDoesNotUnderstand` in internal/operate/api/everyroute_test.go

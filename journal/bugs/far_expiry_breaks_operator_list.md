# A token that expired in 9999 broke the list of operators

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After such an operator was added, `GET /v1/operators` dropped the connection on every server.
- **Cause:** In UTC the year was 10000, which JSON cannot write.
- **Fix:** An expiry must lie before 2201, like an opt-out.
- **Test:** `TestWhatCouldOnlyBeHalfHeededIsRefused` in internal/operate/api/everyroute_test.go

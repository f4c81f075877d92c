# Confirming an event refused its true revision

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It got 409, with a version that no read gives.
- **Cause:** Only a change of the end was compared with the revision. A dry run ignored the expected version.
- **Fix:** Whatever acts on an event goes by its revision, in a dry run too.
- **Test:** `TestASuspendedEventIsConfirmedByItsRevision` in internal/state/control/requests_test.go

# A `PUT` with an earlier start cancelled the event
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** It got 200 in place of 409, if the first start had seconds.
- **Cause:** Rounding the start up was taken for an event that had begun.
- **Fix:** An event had begun only if its start was before its call.
- **Test:** `TestOnlyTheEndOfAnEventChanges` in internal/operate/openadr/events_test.go

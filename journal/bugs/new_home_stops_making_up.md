# Three new homes stopped a feeder from making up for another
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It gave 78 kW and not 160.
- **Cause:** Whether a section had room was judged by its promise against the ask times today's number of homes.
- **Fix:** The commitment records that the section gave all that it was asked for.
- **Test:** `TestNewHomesDoNotStopASectionMakingUp` in internal/decide/owner/aim_test.go

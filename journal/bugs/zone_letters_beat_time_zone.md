# CST was Chicago's in Havana and Shanghai
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Opt-outs began 1 and 14 hours late.
- **Cause:** A fixed table of letters came before the zone that was given.
- **Fix:** Letters mean what they do in the import's zone, or else the cluster's, and only then what the table says. The feeds do the same.
- **Test:** `TestOptOutsBeginByTheLocalClock` in internal/operate/fleetcsv/misread_test.go

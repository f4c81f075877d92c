# A past report followed its substation's feeders

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 046e874a
- **How it showed:** After a feeder was switched, a finished event's report on its substation halved.
- **Cause:** Targets were read against the fleet of today.
- **Fix:** Targets that take in the event's own give its whole figures. That first fix left out a target that names only a part. The feeders of each such target are now stored with the event when the target is first named. The fleet keeps no history of its substations, so an event that was called before this is still read as of today.
- **Test:** `TestAReportOnTheEventsOwnSubstationOutlastsASwitching` and `TestAReportOnPartOfAnEventOutlastsASwitching` in internal/operate/openadr

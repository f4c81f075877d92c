# A past report followed its substation's feeders

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 046e874a
- **How it showed:** After a feeder was switched, a finished event's report on its substation halved.
- **Cause:** Targets were read against the fleet of today.
- **Fix:** Targets that take in the event's own give its whole figures. One that names only a part is still read as of today.
- **Test:** `TestAReportOnTheEventsOwnSubstationOutlastsASwitching` in internal/operate/openadr

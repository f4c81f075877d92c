# A late history undid a later meter feed

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** An hour that was confirmed at 50 kW went back to 30.
- **Cause:** Feeds and histories were remembered apart, and neither was checked against the other.
- **Fix:** They are one series.
- **Test:** `TestOnlyReadingsThatALaterRequestGaveAreLeftOut` in internal/cluster/host, one row of which had required the fault

# A refused meter's history came back with its error codes, spikes and frozen hours
- **Status:** fixed
- **Found by:** an outside check of 9c40dc7, which brought it in
- **How it showed:** A meter's file with one hour of 9999 was refused, as its devices' history was five hours out. Once that was corrected, 155 kW was foreseen where it was 65. With -999, 8 kW was foreseen for 67. Importing the file again did not help.
- **Cause:** The refused loads were judged only as a whole, and then all were taken into use.
- **Fix:** They go through the check of single hours as they come back, beside the loads that are in use. An impossible hour is not kept at all, since it would keep a history doubted if no other hour was new.
- **Test:** `TestAMetersHistoryComesBackWithoutItsFlawedHours` in internal/decide/forecast

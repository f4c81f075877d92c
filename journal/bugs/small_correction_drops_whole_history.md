# A small correction dropped a whole history that was on its way
- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** Two hours of each meter were corrected while a week was uploading. The week's 840 meter readings and 16,800 device readings were left out, and a preview offered 59 kW instead of 19.
- **Cause:** A transformer's history was one span, dropped whole if a later request overlapped it.
- **Fix:** Each series is sifted by itself, and only the intervals that a later request had values for are blanked and counted.
- **Test:** `TestALateHistoryLosesOnlyTheValuesThatALaterOneGave` in internal/cluster/host/latehistory_test.go

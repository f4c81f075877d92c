# A correction of hours that were learned live counted its devices twice

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** The forecast fell from 200 to 140 kW.
- **Cause:** The difference between two files was added to a sum that neither was in.
- **Fix:** An hour says whether it was measured or imported. A measured one gives way only to a history of every device.
- **Test:** `TestAVendorsFilesLeaveHoursThatWereLearnedLive` in internal/decide/forecast

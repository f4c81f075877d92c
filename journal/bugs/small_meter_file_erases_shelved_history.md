# Three hours of a meter's history erased two shelved weeks
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Once the devices' file that had shelved them was corrected, 52.7 kW was foreseen where it was 66.8, with no doubt.
- **Cause:** Any meter file that passed dropped every shelved hour, and cleared the verdict.
- **Fix:** A file replaces only its own hours. If it has the kept figures under other times, it also drops those that stick out at one end.
- **Test:** `TestAMetersHistoryComesBackWhenItsDevicesAreCorrected` and `TestAMetersWrongTimesLeaveNoHoursBehind` in internal/decide/forecast

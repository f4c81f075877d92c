# Correcting the meter's history before the devices' left the wrong loads in use
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Both histories were five hours out. After the right meter file and then the right devices' file, 0.0 kW was foreseen where it was 66.8.
- **Cause:** The right meter file was at odds with the wrong devices, and was thrown away. A file that only revised the draws had nothing judged again.
- **Fix:** A refused file's loads are kept beside those in use, if the fault could be the devices'. They take over once corrected draws agree with them. It costs two more columns in each kept hour.
- **Test:** `TestAMetersHistoryComesBackWhenItsDevicesAreCorrected`, `TestARefusedFileLeavesTheLoadsThatAreInUse` and `TestAnyRunOfImportsIsJudgedAsTheLatestFiguresWouldBe` in internal/decide/forecast

# A new device's sequence fell when its storage appeared late
- **Status:** fixed
- **Found by:** reading the changes to package `device` since 83ba994
- **How it showed:** After 100 reports with its folder missing, the folder was made, and it counted from 1 again under the same boot number. Such reports pass for late ones.
- **Cause:** Starting afresh from the stored memory reset the count of reports.
- **Fix:** The count is kept.
- **Test:** `TestTheSequenceRisesWhenANewDevicesFolderAppearsLate` in device/care_test.go

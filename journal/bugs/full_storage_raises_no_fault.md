# A store with no room for a plan raised no fault
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** None of 30 reports carried a fault.
- **Cause:** Saving the smaller memory cleared the fault before any report.
- **Fix:** The fault lasts until a plan is stored, or for a day, since a faulty device is sent no new plan to try with.
- **Test:** `TestAStoreWithNoRoomForAPlanIsAFault` in device/care_test.go

# A cancel while notices were off was never posted

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Homes were told of an event. Notices were turned off, it was cancelled, and they were turned on. Nothing was posted.
- **Cause:** Turning notices off erased what had been told.
- **Fix:** At format 6 that is kept, as posts that may not have arrived. A new receiver still hears of every open event.
- **Test:** `TestResidentsHearWhatHappenedWhileNoticesWereOff` in internal/state/control

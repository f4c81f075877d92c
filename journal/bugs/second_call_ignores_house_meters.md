# House meters correct no pay in a short-notice cut that follows another

- **Status:** open
- **Found by:** a test of the fixes to house meters, on the real programs
- **How it showed:** After a light cut at 15:15, a cut from 17:30 was called at 17:18. Six silent homes heated through it and drew 18 kWh. Their hourly meters came in time, yet the final rows said that they drew nothing, and paid 7.4 kWh. With no earlier cut they were paid nothing.
  The second event's evidence also gave 3.3 kWh for the quarter hour of its call, where the homes drew 12.4. That should be blank. Version 0.8 does both.
- **Cause:** [The fix for short notice](short_notice_ignores_house_meters.md) takes the time of the call from when a device's entry was opened, which was by the first event. `weighing.reading` and `Book.Intervals` need the minute in which each event's trace begins, and only its quarter hour is kept.
- **Tried:** Nothing yet. That minute must be stored, which needs level 8, and no row that is final may change.
- **Test:** `TestHouseMetersAreKnownToMissAShortNoticeCutAfterAnother` in internal/decide/settle

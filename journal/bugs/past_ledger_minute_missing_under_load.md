# A minute of a past ledger had no bookings

- **Status:** open; not reproduced
- **Found by:** `TestHomesTransformersAndAlarmsInTheBrowser`, at c5a9536
- **How it showed:** Once, on a machine that was also running every scenario, the first of five past minutes had a limit and a meter reading but no bookings. Twenty more runs, ten at a time, did not show it.
- **Cause:** Not found. A change of owner in that minute would do it, and the ledger would then list the minute as `not_kept`. The run did not keep that list.
- **Fix:** None yet. The test is unchanged.
- **Test:** `TestHomesTransformersAndAlarmsInTheBrowser` in internal/operate/console, now and then

# The test of a past ledger forbade a minute that is listed as not kept

- **Status:** fixed
- **Found by:** that test, at c5a9536
- **How it showed:** Twice, in runs of the whole suite, the first of five past minutes had no bookings.
- **Cause:** The test was wrong. In 2 of 28 runs side by side, the ledger listed that same minute as `not_kept`, as it may after a change of owner. Load is not the cause: servers first even out their groups 10 s after they start, which at the test's speed is just before 16:46. That moved the control group in 4 runs of 16, and it moves a shard if one server was elected for both. A late first booking was the other guess; it was at 16:40 in every run.
- **Fix:** The test wants figures for every minute after those listed, and at least one such minute. Nobody else has yet checked it by planting errors.
- **Test:** `TestHomesTransformersAndAlarmsInTheBrowser` in internal/operate/console

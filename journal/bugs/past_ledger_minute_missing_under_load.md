# The test of a past ledger forbade a minute that is listed as not kept

- **Status:** fixed
- **Found by:** that test, at c5a9536
- **How it showed:** Twice, in runs of the whole suite, the first of five past minutes had no bookings.
- **Cause:** The test was wrong. In 2 of 28 runs side by side, the ledger listed that same minute as `not_kept`, as it may after a change of owner. Load is not the cause: servers first even out their groups 10 s after they start, which at the test's speed is just before 16:46. That moved the control group in 4 runs of 16, and it moves a shard if one server was elected for both. A late first booking was the other guess; it was at 16:40 in every run.
- **Fix:** The test wants figures in exactly the minutes that are not listed, and at least one such minute. Planted errors that blank an unlisted minute fail it. One that loses a minute and lists it fails the owner's tests.
- **Test:** `TestHomesTransformersAndAlarmsInTheBrowser` in internal/operate/console

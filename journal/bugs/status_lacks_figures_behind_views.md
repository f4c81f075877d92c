# On busy shards, `status` lacked its load figures

- **Status:** fixed
- **Found by:** the second run of six million devices, at d6dd1b15
- **How it showed:** In a cut, `status` gave no load and no count of devices in touch, and called the cluster degraded.
- **Cause:** It waits 2 s for every shard, and stood in the same queue as the live feed's drafts and all reports.
- **Fix:** After a second it asks for each shard's last survey, by the queue of brief questions. With 60 readers of reports on one core, it lacked its figures in 22 polls of 30 before, and in none of 54 after.
- **Cost:** Such a status has loads that are up to 90 s old, where they were up to 35. `as_of` gives their age. Counts of devices and outstanding homes are still of the present.
- **Test:** `TestAStatusTakesTheLastSurveysOnlyIfFreshOnesAreLate` in internal/operate/backend, `TestAStatusAsSurveyedMakesNoSurveyAndShowsNoOldOne` in internal/decide/owner, and `TestWhatAChangeOrAGlanceWaitsForNeedsNoPlaceAmongTheViews` in internal/cluster/host

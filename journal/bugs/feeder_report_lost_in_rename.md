# A renamed feeder's report lost the cut before the rename
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It had 0 homes and 25 kWh, and its settlement 48.
- **Cause:** The report went by the section's name, and settlement by the transformer's present feeder.
- **Fix:** Both go by the transformer's feeder. If only some of a section's transformers moved, their points are the means of quarter hours.
- **Test:** `TestAFeedersReportFollowsItsTransformers` in internal/decide/settle/report_test.go

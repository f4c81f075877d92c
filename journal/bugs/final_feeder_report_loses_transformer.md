# A feeder's final report lost a transformer that was later switched away

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** The report fell from 15 homes and 16.7 kWh to 10 and 11.2. Nothing stored was lost.
- **Cause:** Only the shards that hold the feeder now were asked.
- **Fix:** After the cut, all of the event's shards are asked. That is slower, and any that is down shows in `missing_shards`.
- **Test:** `TestAFeedersReportOfAPastCutIsSoughtInAllOfItsEventsShards`

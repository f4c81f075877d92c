# The live feed called wrong or old figures good

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A server that had been paused served a sample 57 seconds old. By reading, feeders showed the target of a shard that was left out.
- **Cause:** A new reader got the latest sample, however old. The target was shared among the feeders that had answered.
- **Fix:** A new reader waits for a fresh sample. While a part is missing or stale, a feeder shows no more than it has promised.
- **Cost:** None.
- **Test:** `TestANewReaderIsNotGivenASampleFromBeforeAPause` in internal/operate/backend, and `TestNoFeederIsShownTheTargetOfAShardThatIsLeftOut` in internal/operate/livefeed

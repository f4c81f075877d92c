# A worker on a slow link was given a shard again and again

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** It was tried 7 to 13 times in 100 seconds, and a feeder was out of service for up to 94 of them.
- **Cause:** Only a restart or a gap between visits began a probation, and a shard with no owner went to a worker on probation too.
- **Fix:** Any silence counts. A worker on probation is passed over while most are sound. One whose lease ends before it had an owner gets no shard at all, for twice as long each time. One run then had 4 tries, and 7 seconds out of service.
- **Cost:** Its shards stay with others, or with servers, for longer.
- **Test:** `TestASilenceOfCheckInsOrOfAnswersStartsAProbation` and `TestAWorkerThatLosesALeaseBeforeItHasAnOwnerIsGivenNoShardForLongerEachTime` in internal/cluster/host; `TestAWorkerThatHasJustFailedIsNotGivenItsShardBackWhileOthersAreSound` in internal/decide/placement

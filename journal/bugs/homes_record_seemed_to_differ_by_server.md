# A home's record seemed to differ between servers

- **Status:** not a bug
- **Found by:** overloading a cluster of 5446114d
- **How it showed:** Of three servers that were read in turn, the last also listed a call in one home's record, dated before the reads.
- **Cause:** A home's record has operators' actions on every event that the home has served. So a home that joins an event late gains its call, with the call's own date. The checker compared rows dated before the first read, and took those for fixed. Each read first catches up with the control group and every shard that has had the home, and nothing else goes into it. That run was not repeated, but the test shows a call arriving in this way.
- **Fix:** None. The test reads the servers in turn while a home joins an event and moves, and each has every row of the one before.
- **Test:** `TestAHomesRecordIsTheSameOnEveryServer` in internal/server

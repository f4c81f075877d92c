# With no device speaking after a restart, a call beside plans waited 20 s and was refused for good
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** The answer was that shards had "made no offer in time", and repeating the request gave it again.
- **Cause:** Only the owners knew that they could not book, and by then the call was in the log.
- **Fix:** The leader looks at its replicas of the shards first, and answers 503.
- **Test:** `TestUnwitnessedClocks` in internal/verify/sim/cluster

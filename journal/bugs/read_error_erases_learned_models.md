# Read errors at a takeover erased every learned history

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** An owner died while reads failed for six seconds. Every history was lost on all replicas, and the offer fell from 73 kW to 46. It happened with workers and without.
- **Cause:** After two seconds a takeover went ahead on default models, and its next save replaced the rows that it had not read.
- **Fix:** A new owner takes another server's rows, and saves over models only once every server has found them damaged. Until then a stand-in serves the shard. Rows are read with no lock held. See [models that cannot be read](../models-that-cannot-be-read.md).
- **Cost:** If no server can read them, the shard has no owner for 10 seconds where it was 2, and the stand-in refuses that feeder's histories and house meters.
- **Test:** `TestANewOwnerTakesAnotherServersModelsIfItsOwnAreUnreadableOrDamaged`, `TestAStandInSavesNothingOverModelsThatMayYetBeRead`, `TestModelsThatAreDamagedOnEveryServerAreLearnedAgain` and `TestAWorkersCopyLacksRowsOnlyIfItWillSeekThem` in internal/cluster/host

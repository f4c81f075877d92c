# After a forced gate, the record had a second, empty plan under one version

- **Status:** fixed
- **Found by:** the acceptance run of 46ec69a
- **How it showed:** `go run ./acceptance -seed 1` found 22 devices with two plans of one version.
- **Cause:** A device sends an ended plan back as its bare version. That differed from the plan in the ledger, so it was recorded as one that had been lost.
- **Fix:** If the ledger has that version, only the acknowledgement is recorded. The device is still charged for catching up.
- **Test:** `TestAKnownPlanThatComesBackAsEndedIsNotRecordedAgain` in internal/state/shard

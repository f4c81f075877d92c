# A restored shard threw away what devices had told it, when its clock came to be trusted

- **Status:** fixed
- **Found by:** `TestAnEventThatHadNotBegunWaitsAfterARestore`, which timed out once on a loaded machine
- **How it showed:** It passed 870 runs beside busy processors. With syncs delayed by up to 350 ms, 11 runs of 24 waited for ever for `restore_pending` to end.
- **Cause:** The shard replaced its owner in order to date the doubt, just after the devices whose reports had made the time sure. What they had said, and was not yet proposed, went with it. The test's devices report only once; real ones would have lost a report's interval.
- **Fix:** The owner stays on while the doubt is dated, and grants nothing until then.
- **Test:** `TestDatingARestoresDoubtLosesNothingThatDevicesHaveSaid` in internal/cluster/host

# A change of feeder under a stand-in erased learned models

- **Status:** fixed
- **Found by:** a test of the fixes to takeovers and hubs
- **How it showed:** While no server could read a shard's models, an import gave its transformers another feeder. Once reads worked, known histories had fallen from 3 to 0, and the offer from 41 kW to 30.
- **Cause:** The feeder that took the transformers saved their cautious models, and the relieving owner preferred that save, as the newer. A home that moved to another feeder of the shard was saved likewise.
- **Fix:** While any save is unread, a feeder's models are saved only if it has exactly the transformers and devices of its last save. A home that leaves for another shard [still loses its model](home_leaving_stand_in_loses_model.md).
- **Cost:** A sound feeder whose members change under a stand-in refuses histories and house meters, and keeps nothing that it learns, until the stand-in is relieved.
- **Test:** `TestAStandInSavesOnlySoundFeedersWhoseMembersAreUnchanged` in internal/decide/owner

# Moving a doubted home freed its old transformer

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A call was admitted there, though the move may have been the mistake.
- **Cause:** An account that had been left carried no doubt.
- **Fix:** It keeps the doubt until the device answers.
- **Test:** `TestBothTransformersAllowForADoubtedHomeThatMoves` in internal/state/shard

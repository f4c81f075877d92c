# Overrides were dropped after a bridge's store was lost

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Five overrides after the loss never reached the record.
- **Cause:** Notes were numbered from 1 again under the same plan, and taken for repeats.
- **Fix:** The servers tell the last note's number and the last override with the time. No note is numbered before that.
- **Cost:** It needs upgraded servers.
- **Test:** `TestAnOverrideIsRecordedOnceWhateverStoresAreLost` in internal/bridge/account

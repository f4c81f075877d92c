# A restart after moved ends blamed the residents

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Five holds that ended as moved while the bridge was down were recorded as declined, and their residents as overriding.
- **Cause:** That the new hold had been seen, and the old one removed, was kept only in memory.
- **Fix:** Both are stored.
- **Cost:** None.
- **Test:** `TestNoOverrideIsMadeUpFromWhatABridgeDid` in internal/bridge/account

# A bridge that started from a copy blamed the residents

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** From a copy made before a cancel, all 24 residents were recorded as overriding, and the next call got nothing.
- **Cause:** A missing hold was judged by the old store.
- **Fix:** A store takes up whatever the servers have acknowledged, and they are asked again before an override is noted. A store also knows that it is a copy, by the time at which a file in it last changed.
- **Cost:** An override is noted one round trip later, or two minutes later if another bridge could explain it.
- **Test:** `TestNoOverrideIsMadeUpFromWhatABridgeDid` in internal/bridge/account

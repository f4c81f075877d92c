# Going back from a standby made up an override in every home

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** An ecobee standby took 24 holds back, and was stopped before it had answered. The first host went on from its own store, and recorded 24 overrides. The next call was promised nothing.
- **Cause:** A store that was not a copy was taken to show that no other bridge had run.
- **Fix:** After any start, a plan that was issued meanwhile, or a take-back that was open, counts as one that another bridge may have acted on.
- **Cost:** With ecobee, a real dismissal that such a plan could explain is not recorded.
- **Test:** `TestNoOverrideIsMadeUpFromWhatABridgeDid` in internal/bridge/account

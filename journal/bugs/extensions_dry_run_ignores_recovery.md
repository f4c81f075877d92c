# An extension's dry run left out a recovery in its scope

- **Status:** fixed
- **Found by:** the independent test of the fixes to events
- **How it showed:** An event was extended into another feeder's recovery. The dry run showed 20 kW for the added hour, and the extension got none.
- **Cause:** A section that promises nothing takes its recovery off the shard's answer. The preview of a change did not.
- **Fix:** The preview takes it off too.
- **Test:** `TestAnExtensionsPreviewAllowsForARecoveryInItsScope` in internal/decide/owner

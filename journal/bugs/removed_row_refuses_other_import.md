# An unrelated removed row refused an import that was on its way
- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** A homes file with a medical flag and a new home got 409, because another import listed a device that was never enrolled as removed.
- **Cause:** One index stood for all skipped rows, so no ids were compared.
- **Fix:** The state keeps hashes of the rows that the last 64 such imports skipped, 400,000 at most. An import that skips over 100,000, or is no longer kept, still refuses any earlier one that adds a home or device.
- **Test:** `TestASkippedRowRefusesOnlyALateImportThatAddsIt` in internal/state/control/skipped_test.go

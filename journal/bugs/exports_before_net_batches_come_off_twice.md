# Exports that came before net readings in batches came off twice

- **Status:** fixed
- **Found by:** the independent test of the fix for net readings
- **How it showed:** Exports were sent first, and then net readings in two batches. A load of 4.7 kW was put at -1.0. Net readings, exports and imports in turn lost the exports.
- **Cause:** Single readings were not kept, so what was given back was the export meter's mean over all hours, nights too.
- **Fix:** An export's reading is kept until it has a delivered one beside it, and is moved out of the sum or into it as the other channel comes. That costs 12 bytes of memory for each such reading that differs from the one before. Exports that 046e874a summed have no readings, so the mean still serves for those.
- **Test:** `TestExportsComeOffOnceInAnyOrderOfBatches` in internal/decide/intake

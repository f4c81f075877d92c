# Exports that come before net readings in batches come off twice

- **Status:** open
- **Found by:** the independent test of the fix for net readings
- **How it showed:** Exports were sent first, and then net readings in two batches. A load of 4.7 kW was put at -1.0. Once, net readings, exports and imports in turn lost the exports.
- **Cause:** Single readings are not kept, so what is given back is the export meter's mean over all hours, nights too.
- **Fix:** None yet.
- **Test:** knownbugs/pay/exports_before_net_batches_come_off_twice.py

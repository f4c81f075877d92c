# A hub that was killed as it stopped counted nothing for its time off

- **Status:** fixed
- **Found by:** `TestARoughDay`, on seed 7700470
- **How it showed:** A hub reported 40.1 kWh for a heater that drew 42.7, which would overpay it.
- **Cause:** Only the last save of a stop said that it was on purpose. The hub died in that save, and its computer was off for 38 minutes. That passed for a power cut, in which a heater draws nothing. The failing card in the same run was the first suspect, and had no part in it.
- **Fix:** The hub stores that it is stopping before it gives anything back. A computer that is unplugged with no warning still looks like a power cut, and only a device's own counter shows otherwise.
- **Test:** `TestARoughDay` in internal/hub/steward, which keeps the seed

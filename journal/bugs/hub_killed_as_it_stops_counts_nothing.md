# A hub that was killed as it stopped counted nothing for its time off

- **Status:** fixed
- **Found by:** `TestARoughDay`, on seed 7700470
- **How it showed:** A hub reported 40.1 kWh for a heater that drew 42.7, which would overpay it.
- **Cause:** Only the last save of a stop said that it was on purpose. The hub died in that save, and its computer was off for 38 minutes. That passed for a power cut, in which a heater draws nothing. The failing card in the same run was the first suspect, and had no part in it.
- **Fix:** The hub stores that it is stopping before it gives anything back. A computer that is unplugged with no warning still looks like a power cut, and only a device's own counter shows otherwise.
- **Test:** `TestARoughDay` in internal/hub/steward, which keeps the seed. Of 5,000 fresh seeds from 8100000, none miscounted. Two failed in another way, 8102572 and 8102942: a resident turned a water heater back on 6 and 14 seconds after an order, with a crash between, and the hub [took that for a lost order](long_echo_is_an_override.md)

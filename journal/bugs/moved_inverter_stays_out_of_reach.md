# An inverter with a new address stays out of reach

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** `init` took the new address, and the hub dialled the old.
- **Cause:** The pairing held the address.
- **Fix:** `init` finds each paired battery by its serial number.
- **Test:** `TestAMovedInverterIsFoundByItsSerialNumber` in internal/hub/command

# After a restore, one silent device ended its transformer's protection

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Once the old plans had run out, the load reached 76 kW on 54.
- **Cause:** Only withdrawals could be booked beside an unknown plan, which a silent device keeps for 48 hours.
- **Fix:** At format 6 protection's turns are booked there too, with that device charged its rated power.
- **Test:** `TestOneSilentDeviceEndsNoProtectionAfterARestore` in internal/decide/owner

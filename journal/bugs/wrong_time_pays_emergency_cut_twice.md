# After a wrong time, an event and an emergency cut were both paid for the same kWh

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** Both were held, and truthfully ruled `made`. They paid 20.0 and 23.1 kWh, on a baseline of 25.5.
- **Cause:** An emergency cut held its homes' whole normal draw, whatever other cuts had of it.
- **Fix:** In each minute it holds only what events and earlier emergency cuts leave of each device.
- **Cost:** None.
- **Test:** `TestAShedOnAWrongTimeHoldsOnlyWhatAnEventLeavesOfItsHomes` in internal/decide/owner

# A failover or a move changed the pay of a home that overrode while offline

- **Status:** fixed
- **Found by:** 500 seeds of `TestRowsAreWhatHomesDidWhateverBefallsThem`
- **How it showed:** A home that drew 2.3 kWh in the cut was settled at 0.05, and paid 1.1 kWh. The test allowed 2 kWh for such homes, so only 2 seeds failed.
- **Cause:** How long a house heats after an override follows from its temperature when it fell silent. That was not saved or handed over, so a new owner took the models' guess at its present temperature, hours later.
- **Fix:** It is saved with the device's totals, and goes with them to another shard. Saves grow by about 10 bytes a device.
- **Test:** `TestAFailoverChangesNoRowOfAHomeThatOverrodeUnheard` in internal/decide/owner/settlement_test.go

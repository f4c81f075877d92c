# Meters that are all wrong alike scale sound devices' watts

- **Status:** open on a feeder with no house meters
- **Found by:** the review of 046e874a, among the manual's limits
- **How it showed:** Behind meters that read 0.8, 1.2 and 1.4 times the load, sound devices' watts were multiplied by 0.82, 1.17 and 1.27, in plans, reports and pay.
- **Cause:** Calibration takes any common difference between the meters' steps and the devices' for the devices' error.
- **Fix:** Where house meters show three in four of a section's meters to be out the same way, that much of the correction is taken back. The three cases are then within 3%. With no third measure there is no fix: heaters that report a nameplate for 240 V and run on 208 V switch just as sound ones do behind meters that read a quarter low. Holding the difference for a ruling was not built: it would hold every row on any feeder whose relays draw other than their nameplates, which is most, and an operator knows no more than the meters do.
- **Test:** `TestHouseMetersKeepAWrongMeterFromScalingSoundDevices` in internal/decide/forecast, and `TestWithNoHouseMetersAWrongMeterIsKnownToScaleSoundDevices`, which is expected to fail

# Relays that burn gas were reported and paid as a cut

- **Status:** open in part. It is mended where there are house meters, or transformers' meters that read every minute
- **Found by:** the review of 1dd69348. It came from d70c1ed5
- **How it showed:** Three relays in ten reported their nameplate while gas did the heating. After four hours of meters the report was 38 to 57% high, where it had been 16 to 20%.
- **Cause:** Calibration corrects a whole feeder, so such relays were paid like the rest, and the rest were paid less.
- **Fix:** Each heater is [set against its meters](../paying-by-evidence.md). Twenty such relays among 60 homes were paid 46 kWh. With house meters they get 2 to 4. With only their transformers' meters they get 0 to 5, and those that are not yet found beyond doubt are [held for a ruling](../paying-by-evidence.md#relays-that-are-not-yet-found), and left out of the report.
- **Tried:** Holding even fewer than five on a feeder, or than 8% of its heaters. They give the same readings as homes on the wrong transformer, so sound homes were held, and three of `TestSeason`'s seeds never got their statements. That was undone.
- **What is left:** With no such meter nothing shows them, since their reports are those of a sound relay. A few on a feeder get their class's mean.
- **Test:** `TestADeviceIsNotPaidByFiguresThatAreFrozenLateOrNotBorneOut` in internal/decide/owner. `TestWithNoMeterARelayOnGasIsKnownToBePaid` in internal/decide/owner is expected to fail

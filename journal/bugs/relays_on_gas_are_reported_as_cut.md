# Relays that burn gas were reported and paid as a cut

- **Status:** open in part. It is fixed where there are house meters. A transformer's meter takes some days to find every such relay
- **Found by:** the review of 1dd69348. It came from d70c1ed5
- **How it showed:** Three relays in ten reported their nameplate while gas did the heating. After four hours of meters the report was 38 to 57% high, where it had been 16 to 20%.
- **Cause:** Calibration corrects a whole feeder, so such relays were paid like the rest, and the rest were paid less.
- **Fix:** Each heater is [set against its meters](../paying-by-evidence.md). Twenty such relays among 60 homes were paid 46 kWh. With house meters they get 2 to 4. With only their transformers' meters they get 22 to 28, since half of them switch too seldom to be found beyond doubt in 18 hours. Their neighbours are paid in full either way.
- **Test:** `TestADeviceIsNotPaidByFiguresThatAreFrozenLateOrNotBorneOut` in internal/decide/owner, which also shows what remains

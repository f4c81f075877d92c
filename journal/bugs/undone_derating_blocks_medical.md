# A derating that had been undone kept medical homes held

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The ledger still had 9.8 kW of 98.
- **Cause:** A higher limit waited for a planner's booking.
- **Fix:** The ledger takes the limit at once, and a medical home is lifted room or not. In a freeze, turns that the derating took from other homes are not given back.
- **Test:** `TestUndoneDeratingGivesItsRoomBackInAFreeze`, `TestMedicalHomesAreLiftedOneAMinuteWhereThereIsNoRoom` in internal/decide/owner

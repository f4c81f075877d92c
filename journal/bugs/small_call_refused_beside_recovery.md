# A small call was refused beside a recovery, though a large one fitted

- **Status:** fixed
- **Found by:** the independent test of the fixes to events
- **How it showed:** One feeder of two was recovering, at its programme's limit. With 94.8 kW firm, asks of 5 to 30 kW got nothing, and one of 50 got 28.8.
- **Cause:** The sum of the offers, less the recovery, stops at zero. A raise saw only the ask as missing, so the rounds ran out before the recovery was made up for.
- **Fix:** A raise also asks for the part of the recovery that the offers do not cover.
- **Test:** `TestOneRaiseMakesUpForARecoveryOfAnySize` in internal/decide/coordinator

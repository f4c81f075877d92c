# Beside a worker of version 0.8, a lower target was admitted in full and given to no feeder

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** A cut of 69 kW had its first hour from one feeder, and its extension from another. A target of 55 was admitted, and the homes then gave 3 to 6 kW.
- **Cause:** Such an owner tells only each feeder's worst minute. The parts then added up to less than the answer, and nothing compared the two.
- **Fix:** Below level 8, an answer stands only if parts of one figure each make it up. Otherwise it is worked out from the worst minutes, and is [scaled down or refused](lower_setpoint_ends_cut_in_mid_upgrade.md).
- **Cost:** None.
- **Test:** `TestBeforeLevel8ATargetHasOneFigureForEachSection` in internal/decide/coordinator

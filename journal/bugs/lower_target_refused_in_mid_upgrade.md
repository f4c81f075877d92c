# Until an upgrade was finished, an extended cut's target often could not be lowered

- **Status:** fixed
- **Found by:** a test of the fixes to targets
- **How it showed:** At level 7, a cut of 125 kW on two feeders was extended at 120. Targets of 108, 60 and 24 kW all got 409, and the homes went on cutting. Version 0.8 admits them.
- **Cause:** A target was divided minute by minute, and parts that differ by even a watt need level 8.
- **Fix:** Below level 8, such a target is divided again with each feeder known by its worst minute. A lower one adds to no minute. The exception is as at level 8: it lifts a shape's lower step, once that has been planned.
- **Cost:** Until the upgrade is finished, a lower target is scaled down to the sum of the feeders' worst minutes, or [refused if that loses too much](lower_setpoint_ends_cut_in_mid_upgrade.md). A raise is refused if one figure would lower some minute.
- **Test:** `TestBeforeLevel8ATargetHasOneFigureForEachSection` in internal/decide/coordinator, and `TestALowerTargetIsTakenBeforeAnUpgradeIsFinished` in internal/state/control

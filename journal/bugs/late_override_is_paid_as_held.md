# An override of a timed hold that was learned late was recorded, and still paid as held

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge, on the real programs
- **How it showed:** Four residents dismissed their holds 20 minutes into a cut of 60, while the bridge was down. The overrides were found in ecobee's history. Their final rows had 0.97 kWh a home, and those held throughout 0.96. Five late OpenADR opt-outs, made three minutes into a cut, had 4.1 kWh between them.
- **Cause:** Such a thermostat's energy is simulated, as held until it reports an override. The override's own time corrected no minute that had been booked.
- **Fix:** Each minute's reduction is saved until the row is final. If an override is learned over 20 minutes late, the minutes after it are booked again once the cut has ended: the heater runs until its air has caught up, and then draws its baseline. A row that had no more than that is left alone. Doing so for every override took the report of `real-homes-timed` from 0.511 to 0.507 kW a home, for a true 0.528, so prompt ones are left to the simulation. Simulating the house again would mend no booked minute, and could not follow a change of owner.
- **Cost:** About two bytes in each save for each such thermostat and minute of a cut. The catching up is a rough estimate. On night 38, which has lost links and failed the guard `reported` already, the error went from 1.86 to 1.89 times its limit. The recovery is still simulated as if the hold had lasted, so that home's `rebound_kwh` is high. Nothing is corrected below level 8, in a row that is held for a ruling, or in a stay that a move has ended.
- **Test:** `TestATimedHoldIsPaidOnlyUntilItsOverrideHoweverLateThatIsLearned` and `TestALateOverrideChangesNoOtherFigures` in internal/decide/settle

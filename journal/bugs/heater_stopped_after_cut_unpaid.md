# A heater that ran until its plan stopped it lost its credit if it was then switched off
- **Status:** fixed
- **Found by:** an outside check of 050f8a3
- **How it showed:** Heat pumps that drew 3 kW until the cut, and were switched off as it ended, lost their 0.6 kWh once they were named `not_heating`.
- **Cause:** The stop was dated from the last draw, which for every heater that obeys is no later than the cut's start.
- **Fix:** It is dated from when the heater was first seen idle though allowed to run. One that was resting between runs at the start, and never runs again, still earns nothing: it looks the same as one that had stopped.
- **Test:** `TestAHeaterThatRanUntilItWasHeldKeepsItsCredit` in internal/decide/owner

# In a freeze, a derating never reached batteries that export
- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Twenty batteries went on sending 75 to 85 kW back through a transformer derated to 40 kW, until the cut ended 70 minutes later.
- **Cause:** Only the planner lowered a discharge to fit the limit. The reconciler took back turns, and copied the discharge.
- **Fix:** On a transformer that has lost room, frozen or not, each wave lowers exports until they fit. Those that give most give way first, and a silent battery counts at the most that it may hold. A battery is outstanding while its export has no room. In a freeze, what was taken is not given back when the derating ends.
- **Test:** `TestDeratingReachesBatteriesThatExport` in internal/decide/owner

# A tight protected street can pass its limit with charge to spare

- **Status:** open
- **Found by:** a script's control
- **How it showed:** With no cut, two streets with batteries passed their 48 kW for 30 minutes in all, at up to 67 kW, in four runs of four. Their batteries had 46 kWh or more to spare. Before [the rule for leaving](../one-limit-for-every-plan.md) changed, this run held.
- **Cause:** Not traced. It held once with either of the two changes to leaving undone. Perhaps a chill in those late hours was what had made the planner store heat and use batteries early.
- **Fix:** Partly. Leaving waits for the street's peak only under a feeder's limit. One run of two still failed.
- **Test:** knownbugs/protection/tight_street_passes_limit_with_charge_to_spare.py, in some runs

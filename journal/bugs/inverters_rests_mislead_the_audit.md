# Inverters' rests mislead the audit of the weather

- **Status:** fixed
- **Found by:** a sweep of scenarios with coarse thermostats
- **How it showed:** With whole-degree thermostats, an evening cut delivered 48 to 90% of its promise on three seeds, where it had given 75 to 103%.
- **Cause:** The mend for heat pumps that run flat out left an inverter's rests as all that the audit learned from.
- **Fix:** They teach it nothing. Those seeds gave 80 to 103%, beside one other change that was not kept.
- **Test:** None of its own. [A later bug](coarse_inverters_miss_their_promise.md)'s test plays the same scenario

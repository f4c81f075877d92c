# Tonight's list says that protection is on, though the order is for another day

- **Status:** fixed
- **Found by:** `rebound transformer tonight` on the practice fleet
- **How it shows:** On a Thursday, the only order for the west was for two hours on Saturday. A transformer there with a 91% chance of overload that night was listed as "saves it, and is on". The console's badge, which comes from `protected` in the API, said the same. The alarm `over_without_event` did stand.
- **Cause:** `Owner.protects` counts every order that is not over, whenever it starts and however soon it ends.
- **Fix:** A row counts as protected only if an order is in force at its peak.
- **Test:** `TestAnOrderForNextWeekIsNoProtectionTonight` in internal/decide/owner

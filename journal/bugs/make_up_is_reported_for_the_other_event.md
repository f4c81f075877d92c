# What shared homes make up for one event is reported for another

- **Status:** fixed
- **Found by:** the seeded test of mixed events
- **How it showed:** An event of 12 kW was reported as -27 kW, while a third of its homes were at their limit and catching up, and all the others served a second event too. In 400 seeds of mixed events, 4 had a report far short though the streets gave all that was promised, and no shortfall was shown.
- **Cause:** The planner has the shared homes make up for the catching up. The report charges that to the wide event alone, and divides what they give by the depths that were promised.
- **Fix:** An event's depth is now its promise plus that catching up, over the load of the homes that it holds. The two events are reported with 22 kW for 12, and 38 for 32.
  [Two seeds in 500](small_ask_beside_a_deep_one_reported_short.md) needed another fix.
- **Test:** `TestWhatSharedHomesMakeUpIsReportedForTheEventThatNeedsIt` in internal/decide/owner

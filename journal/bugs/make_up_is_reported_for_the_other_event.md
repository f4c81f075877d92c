# What shared homes make up for one event is reported for another

- **Status:** open
- **Found by:** the seeded test of mixed events
- **How it showed:** An event of 12 kW was reported as -27 kW, while a third of its homes were at their limit and catching up, and all the others served a second event too. In 400 seeds of mixed events, 4 had a report far short though the streets gave all that was promised, and no shortfall was shown.
- **Cause:** The planner has the shared homes make up for the catching up. The report charges that to the wide event alone, and divides what they give by the depths that were promised.
- **Fix:** None yet. The report would have to divide by what plans ask of each home for each event.
- **Test:** `TestWhatSharedHomesMakeUpIsStillReportedForTheOtherEvent` in internal/decide/owner, which is expected to fail

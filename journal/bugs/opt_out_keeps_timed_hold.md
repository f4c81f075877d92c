# An opt-out kept its timed hold on a transformer that was at risk

- **Status:** fixed
- **Found by:** an independent test of the bridge, on three servers with a stand-in for ecobee and 60 baseboards
- **How it showed:** An opt-out and an unenrolment at 16:15 kept holds that ran to 18:05 and 20:05, though the transformer had room in the cut.
- **Cause:** A moved end is charged its restart in every minute until the old end. So one full minute in between, among the neighbours' restarts, ruled out every sooner end.
- **Fix:** A hold that still has over half an hour to run is removed by a plan that must be adopted within ten minutes. It therefore needs room only for that time and for catching up, under the bound by which other homes are let go with no turn. The ledger then charges its catching up, so the next one waits.
  With 80 of 200 homes opted out in a cut, the judge's hours under a plan fell from 4.6 to 3.8, with no added overload. That is one seed. A transformer with no such room still keeps the hold, and the home is outstanding. An override of another device in the home removes no hold in this way.
- **Test:** `TestAnOptOutEndsATimedHoldThoughLaterRestartsAreAtRisk` and `TestOptOutsEndTimedHoldsOnlyAsThereIsRoomToCatchUp` in internal/decide/owner

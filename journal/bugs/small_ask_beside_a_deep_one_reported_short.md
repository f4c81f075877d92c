# A small ask beside a deep one could be reported as nothing

- **Status:** fixed
- **Found by:** the seeded test of mixed events
- **How it showed:** On seeds 342 and 449 of 500, an ask of about 6 kW was reported as -3 and -4 kW, though its streets passed the check against their twins.
- **Cause:** The homes that it had to itself were catching up from a deep cut, under its plans. Homes that it shared with a third event made up for them, and the report gave most of that to the third. [An earlier fix](make_up_is_reported_for_the_other_event.md) allowed only for the catching up of homes with no plan.
- **Fix:** While the homes that an event has to itself pass their baselines, its weight in the shared ones is its promise plus that excess, over their load alone. Both asks are now reported as 8 kW, and seeds 1 to 500 pass.
- **Cost:** The other events are reported with that much less, an emergency cut too.
- **Test:** `TestASmallAskBesideADeepOneIsReportedWithWhatItGets` in internal/decide/owner

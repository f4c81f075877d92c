# A small ask beside a deep one can be reported as nothing

- **Status:** open
- **Found by:** the seeded test of mixed events
- **How it showed:** On seeds 342 and 449 of 500, an ask of about 6 kW was reported as -3 and -4 kW, though its streets passed the check against their twins.
- **Cause:** Not traced. Both overlap the end of a cut that takes all it can from the same homes.
- **Fix:** None yet. [Weighing events by what they need of their homes](make_up_is_reported_for_the_other_event.md) did not move them.
- **Test:** Seed 342 of `TestMixedEventsEachHaveTheirOwnHomes` in internal/decide/owner, as `TestASmallAskBesideADeepOneIsStillReportedShort`, which is expected to fail

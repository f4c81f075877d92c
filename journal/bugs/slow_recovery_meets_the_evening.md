# After a cut at night or in the morning, the recovery can run into the evening's load

- **Status:** open
- **Found by:** recording the scenarios' figures again
- **How it shows:** In `night-event`, over 5% of homes are a degree cold as the run ends, 13 hours after the cut. At 53d0816d they never were. A 90-minute cut at 06:09 takes its feeder to 104.3% of the evening's peak, where it reached 101.9%. Each is one seed.
- **Cause:** It came with [keeping room in hand](../only-the-room-that-is-needed.md). On one deal of `night-event`, either of two changes alone brings the recovery back to nil: keeping no room in hand, or counting a far peak in full and not at 97%. So batteries and the last homes finish later, and are still held when the afternoon's load takes their room. The morning cut was not traced.
- **Fix:** None yet. Keeping no room where a higher peak is to come is the next thing to try, over drawn nights.
- **Test:** `TestACutOnTheNextMorningStillEndsAboveTheEveningsPeak` in internal/verify/sim/virtual is expected to fail, and `TestGuardsHoldInEveryKindOfScenario` holds `night-event` to its record

# After a cut at night or in the morning, the recovery can run into the evening's load

- **Status:** fixed
- **Found by:** recording the scenarios' figures again
- **How it showed:** In `night-event`, over 5% of homes were a degree cold as the run ended, 13 hours after the cut. At 53d0816d they never were. A 90-minute cut at 06:09 took its feeder to 104.3% of the evening's peak, where it reached 101.9%. Each is one seed.
- **Cause:** It came with [keeping room in hand](../only-the-room-that-is-needed.md). On one deal of `night-event`, either of two changes alone brings the recovery back to nil: keeping no room in hand, or counting a far peak in full and not at 97%. Room was kept by what homes would owe nine hours after the cut, and nothing looked further. In the morning's case 45% of homes were still held through the evening's peak, which left no room. Their plans then ran out together.
- **Fix:** [No room is kept where the simulation ends in a hurry](../what-a-recovery-looks-ahead-to.md). The morning cut reaches 99.8%, and no more than 5% of `night-event`'s homes are ever cold after its cut.
- **Test:** `TestACutOnTheNextMorningEndsUnderTheEveningsPeak` and `TestGuardsHoldInEveryKindOfScenario/night-event` in internal/verify/sim/virtual

# After a cut at night, a feeder can pass its peak so far in the late afternoon

- **Status:** open after a morning cut. After one at night it is mended
- **Found by:** running `night-event` on seeds 7701 to 7705
- **How it showed:** The feeder reached 101.5 to 103.6% of its twin's peak, so one seed fails. Before [recoveries got their room earlier](../room-in-a-recovery.md), four did. The run ends at 17:00, before the evening's peak. A morning cut that is judged only until 18:00 has read 103.5% too.
- **Now:** A home [leaves only if the feeder has room for its whole run](../any-plan-may-be-the-last.md). The test's five seeds reached 100.8% on average. Since [the ceiling came before the six hours](../ceiling-before-the-six-hours.md) and [cuts came to be steered](../../docs/steering.md), they reach 98.2% over four deals. Which of the two did it was not measured.
- **Cause:** The evening's load takes the last room on tight transformers, so their last homes are let go together as it rises. With 1,000 homes, twins' own peaks also differ by up to 5%.
- **Test:** `TestANightCutsRecoveryStaysUnderThePeakSoFar` in internal/verify/sim/virtual. `TestAMorningCutsRecoveryStillPassesThePeakSoFar` is expected to fail: four deals of its seed reach 102.8 to 103.6%, and 102.4 to 104.2% with 5446114d

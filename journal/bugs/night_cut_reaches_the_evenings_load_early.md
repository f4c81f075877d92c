# After a cut at night, a feeder can pass its peak so far in the late afternoon

- **Status:** open
- **Found by:** running `night-event` on seeds 7701 to 7705
- **How it showed:** The feeder reached 101.5 to 103.6% of its twin's peak, so one seed fails. Before [recoveries got their room earlier](../room-in-a-recovery.md), four did. The run ends at 17:00, before the evening's peak. A morning cut that is judged only until 18:00 has read 103.5% too.
- **Now:** On seeds 71001 to 71020, with the margins of experiments/unfinished/margins.patch, the feeder reaches 101.4% on average, and 105.0% at most. Five fail the guard, where chance would fail about two, so it is small but real.
- **Cause:** Not traced on the seed that fails. On others, the highest load came in the run's last 40 minutes. With 1,000 homes, twins' own peaks differ by up to 5%.
- **Test:** `TestANightCutsRecoveryStaysUnderThePeakSoFar` in internal/verify/sim/virtual, whose mean of five seeds is expected to fail

# After a cut at night, a feeder can pass its peak so far in the late afternoon

- **Status:** open
- **Found by:** running `night-event` on seeds 7701 to 7705
- **How it showed:** The feeder reached 101.5 to 103.6% of its twin's peak, so one seed fails. Before [recoveries got their room earlier](../room-in-a-recovery.md), four did. The run ends at 17:00, before the evening's peak. A morning cut that is judged only until 18:00 has read 103.5% too.
- **Now:** Seed 7701 fails, at 103.2%. Seeds 7702 to 7707 pass, at 101.6, 101.8, 101.9, 102.8, 97.9 and 100.8%. The test used 7704 until a change to the forecast let it pass.
- **Cause:** Not traced on the seed that fails. On others, the highest load came in the run's last 40 minutes. With 1,000 homes, twins' own peaks differ by up to 5%.
- **Test:** `TestANightCutsRecoveryStaysUnderThePeakSoFar` in internal/verify/sim/virtual, which must now pass on its seed, 7701. Changes that were not aimed at this bug took it to 101.7%. No other seed has been tried, so the bug stays open, with no test that shows it

# A recovery can run for hours under a ceiling that is above the true peak

- **Status:** open
- **Found by:** [tracing drawn nights](../what-a-recovery-looks-ahead-to.md#what-binds-now)
- **How it shows:** Calm night 5037 of 5,200 homes, most of them relays that lock out, reaches 108.3% of its no-event peak. It also fails `recovery`, `debt`, `added_overload` and `booked_peak`. That night is from the generator before `rebound sim nights`, which draws another for the same seed.
  Rough night 21035, of inverters behind hubs, reaches 107%. With 360 of its homes and none of its faults, it reaches 102.9 and 104.0% on two deals. Night 21023 draws 108% for [another reason](waves_book_a_peak.md).
  Calm night 31015, where two homes in three have batteries, reaches 113.1% on its smaller feeder after a morning cut. It is `experiments/nights/batteries-pass-the-peak.yaml`. A feeder like it reached 116% for [another reason](audit_loses_the_walls.md), which is mended.
- **Cause:** The no-event peak is misjudged, by 6% on both nights and by up to 9% on others. A recovery that needs all of its room then runs at the wrong level, and meters cannot show that. Why it is misjudged on these two is not traced.
  A second cut's ceiling also holds from the end of the first, so a peak that is ten hours off counts in full. That once [gave 109%](two_calls_in_order_make_a_peak.md).
- **Fix:** None was tried.
- **Test:** `TestARecoveryOfInvertersBehindHubsStillRunsAboveTheTruePeak` in internal/verify/sim/virtual is expected to fail

# Some scenarios still recover late, or above a limit

- **Status:** open in part. `weak-heat-pumps`, `night-event` and `plain-inverters` [pass](../one-capacity.md). `untidy` passes on its own seed, but seed 7001 took 417 minutes. `derated` fails `over_limit`, at [about 140%](larger_promise_leaves_less_for_faults.md). In both, the room goes when a third or half of the cut has been given. The event now warns of a late recovery.
  `burlington-no-servers` fails `over_limit` on seed 1, and has taken over 360 minutes on seed 2.
- **Found by:** the review of 83ba994
- **How it showed:** `untidy` and `low-watts` failed `recovery`, `late-call` `feeder_rebound` and `recovery`, and `derated` `over_limit`.
- **Cause:**
  - `late-call`: from midday the ceiling was the rising load itself, so the last homes could not recover until the evening peak, which the echo of the others also met.
  - `low-watts`: the scale for understated watts was applied to the nameplate too, so a 3 kW unit took turns of 4 kW. Batteries outbid cold homes, and transformers whose turns could not repay them were given up on too late.
  - `untidy`: the wind is learned hours after the peak that it raised, and that peak is not revised. The feeder recovers at 92 to 97% of its true peak, and leaves the rest unused. Holding homes again, and restarting them without delay, each left it at 360 to 379 minutes.
  - `derated`: the debt was sized for a limit that is gone. Freeing homes later and faster took the time over the limit from 119% of the twins' only to 110%, and recovery from 339 minutes to 395.
- **Fix:** See ../last-homes-on-a-tight-transformer.md. `untidy` ends with 6.6% of homes cold, where it had about 8%.
- **Test:** `TestGuardsHoldInEveryKindOfScenario` in internal/verify/sim/virtual holds `derated` to its record, and `TestRecordedFailuresAreTheDocumentedOnes` fails once that passes. The other two pass on their own seeds, so no test shows them. For `low-watts` there is `TestAScaleForUnderstatedWattsIsNotAppliedToTheNameplate` in internal/decide/forecast

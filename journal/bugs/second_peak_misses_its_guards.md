# Days with two peaks, and three other scenarios, fail guards that they used to pass

- **Status:** open
- **Found by:** recording the scenarios' figures again
- **How it shows:** As means of four deals of one seed, `two-peaks` gives 83% of a promise in its worst quarter hour, where it gave 95% at ee2e7a83. `two-peaks-one-feeder` reaches 108% of its no-event peak, where it reached 101%. `burlington-notice` ends with a debt of 0.26 °C, for 0.23. `low-watts` takes 368 minutes to recover, where it took 321. `untidy` is reported 1.9 times as far out as the guard allows, where that was 0.7, and `cold-week` 1.2 times, for 0.8.
- **Cause:** The 83% was the leader's lean, which wound up while preheated rooms could not draw. That is [mended](../where-the-kw-are.md#cuts-that-gave-out). The rest is not traced. Steering, the new margin and the ceiling's new rules all came in between. The first two also overshoot their asks by half to two thirds as much as they did.
- **Fix:** None yet.
- **The recovery's part:** `two-peaks-one-feeder` peaked because a round's first step was 24 minutes long, and [now reaches 98%](../only-the-room-that-is-needed.md). `burlington-notice` ended with 0.21 °C, and a promise of 0.95 kW for 1.00. `low-watts` takes 357 to 362 minutes, and is not traced. Each is one run.
- **Test:** `TestGuardsHoldInEveryKindOfScenario` in internal/verify/sim/virtual holds them to these figures, and `TestRecordedFailuresAreTheDocumentedOnes` fails once they pass

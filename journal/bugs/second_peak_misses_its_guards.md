# Days with two peaks, and two other scenarios, fail guards

- **Status:** open, but mostly mended
- **Found by:** recording the scenarios' figures again
- **How it shows:** `two-peaks`, `two-peaks-one-feeder` and `cold-week` overshoot their asks. `low-watts` takes 361 minutes to recover, where it took 321 at ee2e7a83. `cold-week`'s report is at the limit of its guard.
- **Mended:** `two-peaks` gave 83% of a promise, since [the lean had wound up](../what-overshoot-was-made-of.md), and now gives 97%. `two-peaks-one-feeder` reached 108% of its no-event peak, and `burlington-notice` ended with a debt of 0.26 °C. [Both now pass](../only-the-room-that-is-needed.md). `untidy`'s report uses 0.9 of its allowance, [for 1.9](../sorting-wrong-reports.md).
- **Worse:** `two-peaks` uses 1.79 and 1.86 of `overshoot`'s allowance on two sets of four deals at 2a84f1a9, where it used 1.59 at 230e988d. The other two did not move.
- **Cause:** What is left is not traced.
- **Fix:** None yet.
- **Test:** `TestGuardsHoldInEveryKindOfScenario` in internal/verify/sim/virtual holds them to their records, and `TestRecordedFailuresAreTheDocumentedOnes` fails once they pass

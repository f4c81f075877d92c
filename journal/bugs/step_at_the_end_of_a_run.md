# A run that was stopped early still made its next call

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With `--until 'd1 16:46:50'`, a live run made the call of 16:47 in two runs of three, and failed `expected_answer`.
- **Cause:** The end is rounded up to a minute, and a step that was due then raced with it.
- **Fix:** A step that is due as the run ends is left.
- **Test:** `TestAStepThatIsDueAsTheRunEndsIsLeft` in internal/verify/sim/scenario

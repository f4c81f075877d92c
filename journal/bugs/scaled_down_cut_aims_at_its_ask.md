# A cut that was scaled down still aims at its ask

- **Status:** open
- **Found by:** tracing calm night 31025 in the review of b74b1ce9
- **How it shows:** That night is promised 0.86 kW a home and cuts 1.24, since later rounds find more than the call did. Its heat pumps then lock out, and it ends 0.30 °C in debt, with a feeder at 106%.
- **Cause:** `Order.wantedAt` goes by the ask, as far as sizing allows. So a smaller promise need not mean less debt.
- **Fix:** Two were tried, and [both did harm](../aiming-at-the-promise.md).
- **Test:** `TestACutThatWasScaledDownStillAimsAtItsAsk` in internal/decide/planner, which is expected to fail

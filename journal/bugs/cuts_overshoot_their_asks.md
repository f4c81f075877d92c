# A cut could give far more than was asked

- **Status:** fixed
- **Found by:** adding the guard `overshoot`, which allows 115% of the ask and 0.07 kW a home
- **How it showed:** An ask of 0.4 kW a home gave 0.94. `two-peaks` passed 115% of its ask by 1.9 kW a home. Of 80 drawn nights, 41 failed.
- **Cause:** The promise's margin was never handed back. Devices used less of their turns than was planned, and waves lost the nearest turns. Batteries ran their homes' heaters whatever the ask, and too many homes were enlisted.
- **Fix:** Batteries bid to leave heaters to the grid, and fewer homes are enlisted. The cut is then [steered by its report](../steering-a-cut.md).
- **Test:** `TestALightAskIsNotOvershot` in internal/verify/sim/virtual

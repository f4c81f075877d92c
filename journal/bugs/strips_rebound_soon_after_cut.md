# A feeder of single-speed heat pumps passes its no-event peak soon after a cut

- **Status:** open
- **Found by:** other seeds of `all-strips`
- **How it showed:** On seed 3 the load is 8% over the peak for the quarter hour that begins 30 minutes after the cut, and under it before and after. Six seeds gave 99% to 108%. Before baselines followed walls they gave 101% to 106%, and its own seed passed at 102.9%.
- **Cause:** Not found. The forecast peak is right to about 1% on that seed, so it is the planned load that is passed. These units report only their nameplate, and use strips unseen as they defrost.
- **Fix:** None. Believing the meters' correction of their watts sooner changed it by under a point on two seeds, and made a third worse.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/all-strips` in internal/verify/sim/virtual, as a known failure

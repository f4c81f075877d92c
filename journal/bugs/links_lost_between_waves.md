# Links that were lost after a call made a new peak

- **Status:** open, but mostly mended. On four fresh seeds, links that are lost a minute after a call leave 101.8% on average, and one seed fails the guard at 103.4%. Lost as the cut ends, they leave 100.4%. With no event, up to 17% of seeds fail that guard
- **Found by:** the review of 046e874a
- **How it showed:** With every link lost a minute after a call, a feeder reached 115% of its no-event peak, and 6 or 7 transformers of 50 got added overload, where chance gives 3. Lost as the cut ended, it reached 106%.
- **Cause:** Only first plans kept margins for being the last. A trimmed wave gave up old turns before it had new ones. The simulation also left out the stagger of restarts, and took freed thermostats at their mean after one cycle.
- **Fix:** A wave gives up an old turn only for a new one, and [every plan keeps margins](../any-plan-may-be-the-last.md). With no links, homes on streets that are held to their nameplates take 150 minutes longer to warm.
- **Test:** `TestLinksThatAreLostBetweenWavesLeaveNoPeakOnAverage` in internal/verify/sim/virtual, and `TestLinksThatAreLostAMinuteAfterACallStillLeaveAPeak`, which is expected to fail
- **At 42b72631:** With every link lost a minute after the call, `added_overload` failed on 4, 5 and 3 seeds of five: on tight transformers, at nameplate, and in deep cold.

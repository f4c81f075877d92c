# A holdout steered cuts under their promises

- **Status:** fixed
- **Found by:** the review of b74b1ce9, in part by tracing rough night 32036
- **How it showed:** When the weather turned milder as a cut began, its first quarter hour was reported under 90% of the promise, though the homes had room. Night 32036 gave 54% of its promise, against homes under protection alone.
- **Cause:** Steering went by the mean of the holdout's correction over a quarter hour, in both directions. That was late for a model that was too high, and went on lightening the cut after a surplus had ended.
- **Fix:** Steering takes the lowest of zero, that mean and the latest quarter hour. The live feed and shortfalls still go by the mean, so chance raises no alarm. All share the correction by `holdout.Portion.ShareOf`; the feed and steering used to share it by homes, and the report by baselines. At 1,300 homes, night 32036 went from 69% to over 100%.
- **Cost:** Where the model is too low, the cut gives more than it need. Night 32036 fails `overshoot` by 0.42 kW a home, against 0.38.
- **Test:** `TestAHoldoutNeverLightensACut` and `TestAHoldoutDeepensACutAtOnce` in internal/decide/coordinator; `TestTheLiveFeedSharesACorrectionAsTheReportDoes` in internal/decide/owner

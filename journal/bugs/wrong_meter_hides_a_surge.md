# A wrong meter that looks ordinary can hide a real surge

- **Status:** open; tried
- **Found by:** the review of 83ba994
- **How it showed:** On 5 seeds of 300, headroom rises by 1.1 to 3.7 kW, which is more than the reserve, before the meter is doubted.
- **Cause:** The review guessed that a lull was allowed to lower the forecast too far. It is not that: with the lull bounded at 1.0 and then 0.5 spreads instead of 1.5, all five still fail, four of them by the same watts. The true load is above the usual, and the wrong meter reads the usual.
- **Fix:** None yet. Until the meter is told from its devices' switching, only a larger reserve on every transformer would cover it.
- **Test:** `TestCorruptDataRaisesNoHeadroomAndIsNamed` in internal/decide/planner, whose `hiddenSurges` are expected to fail

# A wind that rises in a deep cut is only partly found in heavy houses

- **Status:** open
- **Found by:** `real-homes` with a wind worth 4.5 °C from its second hour
- **How it showed:** The report is 0.19 kW a home too low as the wind rises, and about 0.11 after that.
- **Cause:** The heat that walls give in a cut is known only to a half, which is more than the wind takes.
- **Fix:** None. A change is followed only where it is plainly more than that. A wind gets up within minutes and in every house at once, which walls do not, so a test for that is the thing to try next.
- **Test:** `TestHeavyHousesAreKnownToHideAWindInADeepCut` in internal/decide/forecast/baseline_test.go, which fails once it is mended

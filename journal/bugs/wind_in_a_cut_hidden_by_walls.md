# A wind that rose in a deep cut was only partly found in heavy houses

- **Status:** fixed
- **Found by:** `real-homes` with a wind worth 4.5 °C from its second hour
- **How it showed:** The report's worst quarter hour was 0.23 to 0.28 kW a home too low, and 0.45 in `all-strips`.
- **Cause:** The heat that walls give in a cut is known only to a half, which is more than the wind takes.
- **Tried first:** Walls change slowly, and a wind does not. Held houses whose draw has stayed the same are compared with themselves two lessons before, and a jump of 2.5 °C in four fifths of them is taken for a draught. The first version took its own revisions of the walls for a thaw, and was out by 1.3 kW a home, so those are now left out of the comparison. On seeds that no choice was made on, the worst quarter hour is 0.06 to 0.11 in `real-homes`, and 0.15 to 0.21 in `all-strips`, so five of those six runs still miss the guard of 0.07. A slower or a weaker wind is followed only where it is plainly more than the walls explain.
- **Fix:** [Mirrors](../mirrors.md) replace that. With the wind over half an hour, the worst quarter hour of `real-homes` fell from 0.24 to 0.05 kW a home. Through sensors in whole Fahrenheit, heavy houses still do not show a wind in a cut.
- **Test:** `TestHeavyHousesShowAWindThatRisesInADeepCut` and `TestHeavyHousesShowASlowOrWeakWindInADeepCut` in internal/decide/forecast

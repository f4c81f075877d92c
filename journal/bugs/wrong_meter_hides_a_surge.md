# A wrong meter that looked ordinary could hide a real surge

- **Status:** fixed. What is left is in [slightly_low_meter_raises_headroom](slightly_low_meter_raises_headroom.md)
- **Found by:** the review of 83ba994
- **How it showed:** On 5 seeds of 300, headroom rose by 1.1 to 3.7 kW, which was more than the reserve, before the meter was doubted.
- **Cause:** Nothing was held back until a meter was named, and naming needs odds that take half an hour or more to build. Each case was on a transformer that would pass its limit anyway, whose reserve shrinks to 0.9 kW. Bounding the lull more tightly changed nothing, since the true load was above the usual.
- **Fix:** A meter is compared with its heaters every minute, and not every four. A few missed switches, or a step down that no device explains, set a floor under the reserve without naming the meter. [Knowing a meter by its heaters](../a-meters-fingerprint.md) has the options and the costs.
- **Test:** `TestCorruptDataRaisesNoHeadroomAndIsNamed` in internal/decide/planner, which always runs its `hiddenSurges`

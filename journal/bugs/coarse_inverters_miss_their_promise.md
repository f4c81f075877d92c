# Inverters with whole-degree thermostats gave half of their promise

- **Status:** fixed
- **Found by:** a sweep of the guards at 48357e75
- **How it showed:** On a feeder of 3,600 homes, an evening cut gave 0.45 firm kW a home for 1.01 promised. A morning cut gave 0.42 for 0.57, and was reported 40% too high.
- **Cause:** Three. Plans took such a house from its lessons, which cannot study it and found no walls. Only 1,500 houses of a feeder kept a diary, so the rest had no audited baseline. And lessons read each step of a sensor as a great deal of heat, which put the weather up to 10 °C out.
- **Fix:** Plans go by the audit, every such house keeps a diary, and a room that its unit holds shows the weather by its heat alone.
  The first change alone gave 0.84 for 1.03. The first two let the feeder reach 107% on two seeds of five, since the wrong weather had raised its ceiling. With all three, three of those seeds gave 0.80 to 0.88 for 0.90 to 0.95, and at most 100.5%. One still failed `delivered`: the baseline jumps for ten minutes as the cut first shows the houses.
  Of 12 fresh drawn scenarios with coarse sensors, the one with only inverters went from 28% delivered to 108%, and its report from 0.05 low to 0.07. The rest hardly moved.
  Seeds 9801 to 9805 then still gave 0.84 for 0.92, and three failed `delivered`. With [steering](../../docs/steering.md) they give 0.99 to 1.08 for 0.89 to 0.92. The model's report of them is still 0.05 to 0.07 low, and up to 0.15 in a quarter hour.
  The cost is about 1 kB for each further diary, and the time to fit it, which was not measured.
- **Test:** `TestALargeFeederOfInvertersWithCoarseSensorsPassesItsGuards` and `TestCoarseInvertersKeepTheirPromise` in internal/verify/sim/virtual

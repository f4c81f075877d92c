# A small ask of one transformer can be reported as nothing

- **Status:** fixed
- **Found by:** the seeded test of mixed events
- **How it showed:** An ask of 3 kW on 30 homes passed the check against their twins, and was reported as -4.5 kW.
- **Cause:** It holds a few homes, and its report measures all 30 against their mean. The others' thermostats swing by more than the ask. This came with [taking only the homes that are needed](small_ask_of_a_transformer_takes_all.md), which we kept: before, all 30 were warmed, held and counted.
- **Fix:** Where an event holds under half of a section's load, and promised less than two standard deviations of the rest, each device is measured against its own cycle. One that is left alone then counts for nothing. Leaving those out, with means for the others, would be biased, since the planner picks heaters by their state.
- **Test:** Seed 11 of `TestMixedEventsEachHaveTheirOwnHomes` in internal/decide/owner

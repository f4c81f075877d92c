# In a freeze, cancelling the larger of two events took every battery from the smaller

- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** The standing 40 kW delivered 6 to 19 for half an hour, and 11 to 13 reachable homes stayed outstanding. 83ba994 ignored such a cancel.
- **Cause:** Every battery was withdrawn once the cancelled share was 75%, though a small ask rests on batteries. And a home counted as outstanding if it bore more than an even share, even where the standing promise left no room to give it a turn. That happened with no batteries too.
- **Fix:** A battery keeps the standing cut's share of its rated power, and what it supplies is counted in the feeder's room. A wave notes the homes that only the promise keeps from more turns, and those are not outstanding. The script's worst quarter of an hour is now 58 kW.
- **Test:** `TestCancelInAFreezeLeavesAnOverlappingPromiseWhole` in internal/decide/owner/sharedcut_test.go

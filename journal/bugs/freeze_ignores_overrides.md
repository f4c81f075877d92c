# In a freeze, nothing made room for overrides
- **Status:** fixed, but for an echo among houses that are all alike
- **Found by:** the journal of 83ba994
- **How it showed:** Eight of twenty homes overrode as a cut ended, and their transformer drew 68 kW on 62.
- **Cause:** Only the planner added their catching up to the reserve, and the feeder's room counted them as held.
- **Fix:** The owner's own forecast has it too, so neighbours give up turns and get others later. The test street now stays under its limit while they catch up. But its identical houses come on together again some eight hours later, at 77 kW.
- **Test:** `TestNeighboursMakeRoomForOverridesInAFreeze` in internal/decide/owner/unattended_test.go

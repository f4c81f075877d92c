# Light houses on a level load rebound far above their peak

- **Status:** open
- **Found by:** the final check of 46424c50
- **How it showed:** One cut of two hours, of 400 similar light houses on a level load, rebounded to 158% with no fault. A smaller ask reached 101%. The default houses, or the default shape of load, stayed within 104% in virtual runs. 1dd69348 does the same.
- **Cause:** By reading: the cut is deeper than the ceiling's room can repay, and `overspent` puts every home ahead of the ceiling as recovery falls due.
- **Fix:** None was tried.
- **Test:** `TestLightHousesOnALevelLoadStillReboundPastTheirPeak` in internal/verify/sim/virtual, which is expected to fail

# Heat pumps beside rooms with heavy walls recovered late

- **Status:** fixed
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`, once walls were seen through coarse sensors
- **How it showed:** `preheated-rooms` took 375 minutes at 46ec69a, where 360 are allowed. At 542fd40, 5.2% of its homes were still cold after ten hours. Nearly all had heat pumps, and were still held. Their neighbours with a thermostat in each room were long since warm.
- **Cause:** A claim to heat is worth more in a light house, and each room was taken for a house. So a room claimed up to four times what a heat pump's home did at the same temperature. The planner's verdict counted rooms too, which made the heat pumps a tenth of the section where they were two fifths.
  Besides, each device's first turn began up to seven minutes late, and homes whose sensors had stuck were held all night on a reckoned temperature.
- **Fix:** A room is weighed by the mass of its whole home, and counts for its part of one (allocate/rooms.go). Homes with one heater are planned as before. The file's own seed takes 123 minutes, and seeds 1 and 2 take 139 and 140. The promise is the same, and the firm cut fell from 0.80 to 0.77 kW a home.
  Light rooms restart late only as the cut ends, and a home with a failed sensor leaves once it has caught up. Those two alone gave 303 minutes, but left the cold share so near 5% that changes to the forecast undid it.
  The ceiling is still about 5% below the true peak, which comes as a warm spell ends, while the homes are being preheated. Counting the heaters' surplus toward the peak always, and not only after a front, raised the rebound of `all-strips`.
- **Test:** `TestARoomClaimsNoMoreThanAWholeHomeThatIsAsCold`, `TestTheVerdictCountsHomesAndNotRooms` and `TestAHomeWhoseSensorHasFailedLeavesOnceItHasCaughtUp` in internal/decide/planner/allocate; `TestLateRestartsOfLightRoomsAreNotPutOff` in internal/decide/planner/compile; `TestHeatPumpsBesidePreheatedRoomsRecoverInTime` in internal/verify/sim/virtual

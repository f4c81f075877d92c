# A restore in preheating leaves a suspended cut in plans

- **Status:** open in part. Homes in touch still take turns through the cut, as [after a cancel](preheated_homes_held_with_room_to_spare.md)
- **Found by:** the final check of 42b72631
- **How it showed:** With only 3 of 20 homes silent, 9 to 17 of 51 in touch were held off for most of the cut, with no alarm.
- **Cause:** Whether a home had been preheated was read from the backup's plans. One that only a lost plan had preheated was freed at once, and charged an hour at rated power. That took the room for its neighbours' turns, so they kept their holds.
- **Fix:** From level 6, a plan that comes back counts as preheating, and a heater owes no more than if it had been held off since the backup. On 30 streets in the owner's rig, homes in touch were held below their swing for 38 minutes in all, where they were for 2,252. With no plan lost it is 38 too. The turns now [raise the alarm](outstanding_homes_raise_no_alarm.md).
- **What is left:** The script counts holds, whether or not the home wants heat. In two runs, 4 and 7 homes were held for 75 minutes or more, and the coldest was at 20.4 °C on a setpoint of 21. The feeder gave 18 to 20 kW, where it gave 20 to 24, silent homes included.
  In the first quarter hour of preheating, homes are freed outright. On a tight street, the last two or three then find no room, and one fell to 20.1 °C.
- **Tried for that:** Counting homes as preheated from the first minute took such minutes from 1,080 to 27 beside three silent homes, but from 382 to 1,286 beside six. Giving turns to any home that is still held as the cut starts made both worse.
- **Test:** `TestARestoreInPreheatingKeepsHeatFromNoHomeInTouch` and `TestAPlanThatComesBackOwesNoMoreThanTheTimeSinceTheBackupAllows` in internal/decide/owner. `TestARestoreInPreheatingStillHoldsHomesThroughTheSuspendedCut`, beside them, is expected to fail

# A suspended event still cuts homes in touch beside many silent ones

- **Status:** open: a limit of the first promise
- **Found by:** varying the test of [suspended_event_still_cuts](suspended_event_still_cuts.md), which has three silent homes of twenty
- **How it showed:** In the owner's test rig, with room for 38 kW of heating and six homes silent, eight of the other fourteen were held off, the longest for all 120 minutes of the suspended cut. The homes drew 18 kW at most. With ten silent, all ten others were held. With three, none was. The homes are outstanding, and `not_in_force` is raised.
  What came and went on real servers, with three silent homes, had [another cause](suspended_cut_kept_for_lost_replans.md).
- **Cause:** Three.
  1. In seed 8100681 of `TestRestores` nobody was in doubt any more. A home that was still warm could only be freed outright, and had been held so long that it would be charged for its strips. Those had no room, though a turn had. In seed 9400017 such a home was kept by the ceiling of a feeder of four homes.
  2. With four to seven silent, all the others would fit with no plan, but not beside each other's old plans. Freed wherever there was room, each kept scattered holds, whose catching up took the room for good.
  3. With eight or more, the silent at rated power and the others at their normal draw pass the no-event peak.
- **Tried first:** For the seeds, a home that would be charged for strips, or is a quarter of an hour into the cut, is treated as cold and gets turns. Freeing warm homes on tiny feeders instead took one from 318 to 546 kW. For the second, plans that have not begun are taken away from the front, wave by wave, so that nobody owes anything. Of 600 streets (64 to 76 kW, 2 to 11 silent, 14 to 400 minutes ahead), 248 keep some of the cut, where 283 did. It costs up to 16 plans a device, where it took 10, and is not better in every street. It stalls where a later start lengthens the catching up at a plan's end, and that has no room.
  Seed 9800296 kept a warm home in the first minutes of the cut, probably for the feeder's ceiling, until other changes shifted its timing. Seed 9801265 kept a battery in it, for [another cause](charging_battery_keeps_cancelled_cut.md), and is mended.
  The third is left. Lost plans could give all the silent homes a turn at once, and nothing that the others report rules that out. Checking only the state after every answer would free more, but a wave that was half delivered could then overload.
- **Fix:** Recovery is now [planned](../one-planner.md) beside the lost plans. The cut itself cannot go. On the test street, ten silent homes at 3 kW and 30 kW of other load leave 8 kW of 68 for ten homes that need 13. Six could be spared. Two nearly are, since holds that are left before the cut bring catching up into it. The alarm comes five minutes after the suspension, and names the homes.
  A later sweep took limits of 62 to 72 kW, five notices outside preheating, and as many silent homes as leave room for the others' normal draw. With up to six silent, no home in touch kept a hold. With seven or eight, 22 streets of 30 kept some, mostly in the night, and 6 in the cut. Any plan with a hold is charged 45 minutes of catching up, and with under 3 kW to spare those charges cannot be got past each other.
  Expecting silent homes to draw only their normal load, against the feeder's ceiling, changed nothing in 96 streets. What binds is the transformer: at 78 kW, eight silent homes take 24 kW of the 35 that are left beside other load and the margin for its forecast.
- **Test:** `TestSuspendedEventCutsNoHomeInTouchBesideSilentOnes` and `TestASuspendedCutThatCannotGoRaisesAnAlarmInTimeAndChillsNobody` in internal/decide/owner, and `TestScriptsThatOnceFailed` in internal/verify/sim/cluster. `TestSuspendedEventStillCutsHomesBesideManySilentOnes` and `TestBesideManySilentHomesASuspendedEventStillHoldsSomeThatHaveRoom` in internal/decide/owner are expected to fail. In the second, three homes are spared where five have room

# Hours after many overrides in a freeze, homes overload their transformer
- **Status:** open: mended for up to 8 overrides of 20. With 12, three streets of eight still pass their limits, by up to 8.1 kW, which `TestTwelveOverridesInAFreezeStillOverloadATightStreet` expects
- **Found by:** running `TestNeighboursMakeRoomForOverridesInAFreeze` past its four hours
- **How it showed:** In the owner's test rig, 8 of 20 identical homes override in a freeze. The load stays under the limit of 62 kW for eight hours, and then reached 76 kW over a quarter of an hour as the last plans ended. With no event it peaks at 57 kW. No home runs at its floor.
- **Cause:** The other 12 give up turns while those 8 catch up, and do not get enough back. No plan can end later in a freeze, so they are freed cold, and run together beside the 8, which are in step.
  In part that was because an overridden home counted as catching up all night: the ledger reckons its debt by the plan that it no longer follows.
- **Tried first:** One that is warm and at rest no longer counts so. The coldest neighbour is half a degree warmer as the plans begin to end.
  Room is still unused while the 8 rest, since they count at their mean, beside a reserve and one spare turn. Next: let a plan end later in a freeze where its catching up has no room.
  Two ways to use that room were tried on 24 streets, with limits of 60 to 72 kW and 4 to 12 overrides. As it is, 12 pass their limits by 1 kW or more. Neither was kept:
  - An overridden home counts as drawing nothing for four fifths of its expected rest. Ten streets passed their limits, but one went from 65 to 71 kW on a limit of 66, and the first one from 73 to 76.
  - The turns that such a home is charged for and will not use also count as room (no floor of zero in `surge`). The coldest home rose from 18.7 to 19.5 °C and the highest peak fell from 79 to 76 kW, but 13 streets passed their limits, one of them going from 60 to 67 kW on 66. So warmer homes are not enough: they also have to be out of step.
- **Fix:** [One planner](../one-planner.md) runs in a freeze, and this street peaks at 57 kW. Of 24 streets with 4 to 12 overrides, 6 still pass their limits, where 10 did.
  In what is left, the 12 stay in step, and by themselves take the street to 56 kW every four hours. Neighbours are let go while still cold, as those rest, and are still running when they return.
- **Test:** `TestNeighboursMakeRoomForOverridesInAFreeze` in internal/decide/owner

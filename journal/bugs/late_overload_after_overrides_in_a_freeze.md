# Hours after many overrides in a freeze, homes overload their transformer
- **Status:** open in part. The peak fell from 76 to 73 kW.
- **Found by:** running `TestNeighboursMakeRoomForOverridesInAFreeze` past its four hours
- **How it showed:** In the owner's test rig, 8 of 20 identical homes override in a freeze. The load stays under the limit of 62 kW for eight hours, and then reached 76 kW over a quarter of an hour as the last plans ended. With no event it peaks at 57 kW. No home runs at its floor.
- **Cause:** The other 12 give up turns while those 8 catch up, and do not get enough back. No plan can end later in a freeze, so they are freed cold, and run together beside the 8, which are in step.
  In part that was because an overridden home counted as catching up all night: the ledger reckons its debt by the plan that it no longer follows.
- **Fix:** One that is warm and at rest no longer counts so. The coldest neighbour is half a degree warmer as the plans begin to end.
  Room is still unused while the 8 rest, since they count at their mean, beside a reserve and one spare turn. Next: let a plan end later in a freeze where its catching up has no room.
- **Test:** `TestOverridersAtRestLeaveTheirRoomToNeighboursInAFreeze` in internal/decide/owner, and there `TestHomesStillOverloadLateAfterOverridesInAFreeze`, which is expected to fail

# Hours after many overrides in a freeze, homes overload their transformer
- **Status:** open (no fix was tried)
- **Found by:** running `TestNeighboursMakeRoomForOverridesInAFreeze` past its four hours
- **How it showed:** In the owner's test rig, 8 of 20 identical homes override in a freeze. The load stays under the limit of 62 kW for eight hours, and then reaches 76 kW over a quarter of an hour as the last plans end. With no event it peaks at 57 kW. No home runs at its floor.
- **Cause:** Not traced. Probably the freed thermostats cycle in step, while the ledger counts each at its mean. The rig's houses are identical, so they stay in step longer than real ones would.
- **Fix:** None yet.
- **Test:** `TestHomesStillOverloadLateAfterOverridesInAFreeze` in internal/decide/owner, which is expected to fail

# In a freeze, homes that lost turns got none back, and fell to their floors
- **Status:** fixed
- **Found by:** leads from an outside check of 772eb2a
- **How it showed:** A street that peaks at 57 kW with no event was derated from 90 to 64 kW. Half its homes ran at their floors, even if the derating ended after 20 minutes, and it drew 71 kW. When other load rose by 15 kW instead, all homes were let go, it drew 95 kW on 70, and releases were refused.
- **Cause:** The reserve stayed as wide as under the old limit, or was three standard deviations, so far too many turns went, or the street was taken to have room for none. And only a planner ever gave turns to a home whose cut stood.
- **Fix:** The reserve gives way to the homes' normal draw, and is narrow in a freeze. Turns are taken from the homes that will be warmest then, and given again after the cut where there is room. [The journal](../the-reconciler.md#losing-room-in-a-freeze) has the figures, and what is still wrong.
- **Test:** `TestDeratingInAFreezeTakesNoHomeToItsFloor` and `TestReleasesFitBesideRisenLoadInAFreeze` in internal/decide/owner/unattended_test.go

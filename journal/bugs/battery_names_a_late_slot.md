# A battery's plan named a restart slot two minutes after it was freed

- **Status:** fixed
- **Found by:** one of 40 rough drawn nights, with protection and an event
- **How it showed:** The judge counted two overbooked minutes. A plan's caps ended two minutes before its discharge did, and its slot was the end of the discharge. The plan had no turn, so its slot carried no load.
- **Cause:** A plan with no turn took the old plan's slot, or its own end if that was sooner. A battery's plan can end after its caps.
- **Fix:** It takes the end of its caps.
- **Test:** `TestABatteryWhoseCapsEndBeforeItsDischargeRestartsAsTheyEnd` in internal/decide/planner/compile

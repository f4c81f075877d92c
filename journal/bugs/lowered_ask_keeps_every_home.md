# A lowered ask keeps every home

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** All 30 homes were held for an ask that takes 4 when it is called afresh.
- **Cause:** A device whose plan held it in the cut was always called on, even if that plan was for the replaced event.
- **Fix:** Such a plan gives no reason to call on its device.
- **Test:** `TestALoweredAskLetsGoOfTheHomesThatItNoLongerNeeds` in internal/decide/owner

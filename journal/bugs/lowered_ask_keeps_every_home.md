# A lowered ask keeps every home

- **Status:** open in part. It remains for a call in the minutes after a mass reboot
- **Found by:** the review of 046e874a
- **How it showed:** All 30 homes were held for an ask that takes 4 when it is called afresh.
- **Cause:** A device whose plan held it in the cut was always called on, even if that plan was for the replaced event.
- **Fix:** Such a plan gives no reason to call on its device.
- **What is left:** If 30 devices of 40 rebooted one to six minutes before the first call, the lowered ask keeps 18 homes, and one that is called afresh takes 5 to 7. After eight minutes they take 7 and 5. It was not traced. 5446114d kept 18 too, but took 11 to 18 afresh, so its test saw no difference.
- **Test:** `TestALoweredAskLetsGoOfTheHomesThatItNoLongerNeeds` in internal/decide/owner, and `TestAnAskThatIsLoweredJustAfterAMassRebootStillKeepsTooManyHomes`, which is expected to fail

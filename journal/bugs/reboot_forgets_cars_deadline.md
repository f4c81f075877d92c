# A reboot forgets a car's deadline

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After a flicker with the internet down, a car that was due in two hours was paused for two.
- **Cause:** With no confirmed time, the car was taken to have just come, with no `ready-by`.
- **Fix:** Its visit is stored, and its deadline goes by the hub's carried time.
- **Test:** `TestACarIsChargedInTime` in internal/hub/steward

# A forced gate lists an emergency cut that nobody called

- **Status:** fixed
- **Found by:** `TestOvertakenOrders`
- **How it showed:** After a gate was forced while emergency cuts waited, the list of events had one more, refused.
- **Cause:** Refusing the first made the next begin sooner, as a new event, which was then refused too.
- **Fix:** Nothing takes over while all are being refused.
- **Test:** `TestARestoreMakesNoShedOfThoseThatItRefuses` in control

# A cancel on an unproven time was confirmed, and the homes were cut all the same
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** All servers restarted on clocks an hour ahead, with links down. A cancel before the start got an end in mid-cut, and after the correction 55 of 60 homes were held.
- **Cause:** The end was set once, from the leader's clock.
- **Fix:** A change remembers how much of its time was unproven, and the coordinator dates it again if it proves to lie in the future. See [one rule for an unwitnessed time](../unwitnessed-time.md).
- **Test:** `TestAChangeOnAnUnwitnessedTimeEndsTheCutAsOneOnTheRightTimeDoes` in internal/state/control

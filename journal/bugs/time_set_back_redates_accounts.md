# A time that was set back gave past events to new accounts

- **Status:** fixed
- **Found by:** the independent test of [the fix that caused it](account_change_keeps_wrong_date.md)
- **How it showed:** Accounts changed 12 hours after an event. The time was set 13 hours back, and put right. The event's pay went to the new accounts.
- **Cause:** A sweep brought back every change that lay ahead, whichever of the two times was wrong.
- **Fix:** A change never goes back past an event that had surely begun when it was made. Its date may still move as far as that, which changes no pay.
- **Test:** `TestATimeThatIsSetBackGivesNoPastEventToANewAccount` in internal/state/control

# A new account was paid for the time in which its home had none

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Four homes with no account served an event, and their next occupants were paid for it.
- **Cause:** A time with no account was taken for never having had one.
- **Fix:** At format 6 it is kept among the former accounts. Such a time that an earlier release dropped stays lost.
- **Test:** `TestEachDayPaysTheAccountThatImportsGaveIt` in internal/state/control

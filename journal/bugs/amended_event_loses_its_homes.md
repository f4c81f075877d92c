# An amended event loses its homes to a later call

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With one event a day, a cut that was moved by half an hour was admitted with 16 kW, and held no home.
- **Cause:** A home's allowance was dealt to the events ahead in order of their numbers, whatever each was promised on.
- **Fix:** A commitment lists the devices that it does not rest on, and does not count for their homes. An amendment also need not leave a later promise better off than the old event did.
- **Test:** `TestAnAmendedEventKeepsItsHomesFromALaterCall` in internal/decide/owner

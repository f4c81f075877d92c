# A cut that is put off pays for the one that it replaces

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It got 5 to 11 kW by an amendment, and 27 to 29 by a cancel and a call.
- **Cause:** Plans whose cut ends before the new start were kept, also those of the replaced event.
- **Fix:** Those are planned afresh.
- **Test:** `TestACutThatIsPutOffGetsWhatACancelAndACallWould` in internal/decide/owner

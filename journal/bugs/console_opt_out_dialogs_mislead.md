# The opt-out dialogs did other than they said
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Ending one opt-out ended another. A date with no time was ignored, past dates were taken, years were hidden, and a medical home was said to take part again.
- **Cause:** The server ends all that cover a moment, and a partly filled field reads as blank.
- **Fix:** The dialog picks the moment that fewest others share, and names all that end. Partial and past dates are refused, other years are shown, and a medical exclusion is named. Opt-outs that overlap, imported or not, are shown and ended as one.
- **Test:** `TestOnlyWhatWasConfirmedIsDone` in internal/operate/console/confirmed_test.go

# One feeder's rating made requests for others late

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** About half of eight requests for different feeders got 409.
- **Cause:** All ratings were one subject.
- **Fix:** From format 6 each feeder and substation is its own.
- **Test:** `TestARatingIsAnsweredOnceAndGuardsOnlyWhatItNames` in internal/operate/cli

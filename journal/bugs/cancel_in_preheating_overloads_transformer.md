# Preheated homes that are freed at once overload transformers

- **Status:** fixed
- **Found by:** the independent test of the rule that frees them
- **How it showed:** One or two transformers in 16 passed their limits by 2 to 3 kW, for up to 22 minutes.
- **Cause:** Their echo was taken to add half of their usual draw, from one large feeder. Streets add three quarters.
- **Fix:** Room is needed for all of it again.
- **Test:** `TestPreheatedHomesAreFreedAtOnceOnlyWhereThereIsRoom` in owner shows the rule, but not this figure

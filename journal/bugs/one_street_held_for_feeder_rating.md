# One street was held for its whole feeder's rating

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Its 20 homes were held for up to 133 minutes of 150.
- **Cause:** An order that named every transformer of a partition counted as covering the feeder.
- **Fix:** A shard is told when another has more of the feeder.
- **Test:** `TestOneStreetIsNotHeldForAFeederThatHasOthers` in internal/decide/owner

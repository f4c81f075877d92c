# An owner panics when a water heater leaves a transformer that changed feeder

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A transformer was put on another feeder, and one of its homes then moved to another shard. The owner panicked on a nil pointer, and `owner_failed` was raised.
- **Cause:** The old feeder did not count its devices again, so it went on fitting an appliance that had gone.
- **Fix:** A feeder counts again when a transformer leaves it, as it does when one joins.
- **Test:** `TestAFeederForgetsTheAppliancesOfATransformerThatHasLeft` in internal/decide/forecast

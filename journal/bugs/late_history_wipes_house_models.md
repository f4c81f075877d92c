# What was left of a late history replaced all that a later one had taught

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** One remaining hour took firm kW from 19.5 to 0.
- **Cause:** Any hour before the end of the last import counted as a correction, though it had never been given. The fix for late histories made such remainders.
- **Fix:** Whether an hour was given is read from the device's tally.
- **Test:** `TestAHistoryTeachesTheSameInWhateverPartsItComes` in internal/decide/forecast

# An interval of a nanosecond kept a core busy for ever

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The request never got an answer.
- **Cause:** Divided between two values it had no length, and the loop that repeats intervals stepped by zero.
- **Fix:** An interval that cannot be divided among its values gets 400.
- **Test:** `TestValuesThatLastNoTimeAreRefused` in internal/operate/openadr

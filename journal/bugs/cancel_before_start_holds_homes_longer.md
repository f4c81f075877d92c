# A cancel in preheating frees homes more slowly than there is room for

- **Status:** open
- **Found by:** an outside check of 772eb2a
- **How it showed:** Six of 39 homes were held for 23 to 30 minutes of the cancelled cut, against 4 at 83ba994, on transformers that had room for one more each.
- **Cause:** Probably the swing that a freed home is now charged, which keeps such a cancel from overloading.
- **Fix:** None yet.
- **Test:** `knownbugs/run cancel_before_start_holds_homes_longer`, which is expected to fail

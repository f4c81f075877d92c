# In a freeze, a small cancel broke another event's promise

- **Status:** open
- **Found by:** an outside check of 772eb2a
- **How it showed:** Cancelling 15 kW left an overlapping 210 kW event at 155 to 186 for 45 minutes. 83ba994 ignored such a cancel, and so kept the promise.
- **Cause:** From reading: `Hastened` offers every shared part, and the reconciler gives turns down to a ceiling with none of the planner's margins.
- **Fix:** None yet.
- **Test:** `knownbugs/run small_cancel_breaks_other_promise`, which is expected to fail

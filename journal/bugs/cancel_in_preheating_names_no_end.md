# A cancel in preheating does not say when its turns end

- **Status:** open
- **Found by:** the independent test of the fixes to events
- **How it showed:** `recovered_by` is absent from the answer, though plans last five more hours.
- **Cause:** The answer leaves it out if no cut is left.
- **Fix:** None yet. Passing on the shards' figure was tried, and the script still failed.
- **Test:** knownbugs/peaks/cancel_in_preheating_names_no_end.py

# The remainder of a late, faulty history set aside its correction

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Five sound histories were shown as `reversed`.
- **Cause:** The verdict on a transformer's history was that of whichever import ended last.
- **Fix:** An import that a later one has overtaken leaves the verdict alone. Its own hours are still checked.
- **Test:** `TestAnOvertakenHistoryLeavesTheVerdictToTheLaterOne` in internal/decide/forecast

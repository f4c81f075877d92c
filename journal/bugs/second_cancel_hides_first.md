# A second cancel took silent homes off the first one's count

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its outstanding went from 10 to 0.
- **Cause:** A mark named one event.
- **Fix:** A mark lists every event for which the device may still be held.
- **Test:** `TestSilentHomeIsOutstandingForEachChangeThatItHasMissed` in internal/decide/owner

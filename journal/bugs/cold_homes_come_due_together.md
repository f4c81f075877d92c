# Cold homes all passed the ceiling as their recovery came due

- **Status:** fixed
- **Found by:** sweeping the [margins for last plans](../any-plan-may-be-the-last.md)
- **How it showed:** Six hours after a deep cut, with links up, a feeder went from 97% of its no-event peak to 109% for a quarter of an hour.
- **Cause:** Turns keep homes about as cold as each other. From one minute on, every home that lacked 0.65 °C came before the feeder's ceiling.
- **Fix:** Homes come due over two hours, and by degrees.
- **Test:** `TestHomesThatAreAsColdAsEachOtherDoNotComeDueTogether` in internal/decide/planner/allocate

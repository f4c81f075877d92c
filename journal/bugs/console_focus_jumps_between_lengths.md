# The focus jumps to the chosen length whenever another arrives

- **Status:** fixed
- **Found by:** a test that failed now and then
- **How it showed:** Enter chose 2 hours in place of 1, in 3 runs of 13.
- **Cause:** Each new column moved the focus to the chosen one.
- **Fix:** The focus stays with the length that had it.
- **Test:** `TestThePageFollowsWhatChangesAroundIt` in internal/operate/console

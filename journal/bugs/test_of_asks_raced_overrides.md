# The test of what an ask gets raced a wave of overrides

- **Status:** fixed
- **Found by:** `TestAPreviewShowsWhatCanBeHad`, in 2 of 9 runs side by side
- **How it showed:** "16 kW are available, and an ask of 9 gets 0".
- **Cause:** The test was wrong. At 16:45, 40% of the west's homes override, and what is available there falls from 23 kW to nothing within a minute. The test compared previews from before and after that. Previews a second apart agreed before and after the wave.
- **Fix:** It compares them in the east, alone and beside an event, with the same tolerance, and wants at least 10 kW to be available.
- **Test:** `TestAnAskGetsWhatAPreviewShowsAsAvailable` in internal/operate/console

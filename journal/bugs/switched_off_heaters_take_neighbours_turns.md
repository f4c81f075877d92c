# Heaters that are off at the unit take turns, and their neighbours go cold

- **Status:** open
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Four of 20 heaters on each transformer were switched off in a cut. Their caps rose to 12,000 W, and as the coldest homes they came first. Of 48 working homes, 19 to 33 fell over 1.95 °C.
- **Cause:** Every unused turn counted as a cap too low, up to four times the rating. A heater that is then taken to have stopped still keeps its turns, since the planner sees only a cold house.
- **Fix:** Commit 7cd9adb bounded the guesses, and let stopped heaters go, and the script held. But `preheated-rooms` then left over 5% of its homes cold for ten hours, where it takes 375 minutes, so that was undone. Probably sound heaters there are taken to have stopped; that was not traced.
- **Test:** `knownbugs/run switched_off_heaters_take_neighbours_turns`, which is expected to fail

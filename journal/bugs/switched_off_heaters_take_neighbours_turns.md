# Heaters that were off at the unit took turns, and their neighbours went cold

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Four of 20 heaters on each transformer were switched off in a cut. Their caps rose to 12,000 W, and as the coldest homes they came first. Of 48 working homes, 19 to 33 fell over 1.95 °C.
- **Cause:** Every unused turn counted as a cap too low, up to four times the rating, even where the draw was well known. A heater that was then taken to have stopped still kept its turns, since the planner saw only a cold house.
- **Fix:** A heater that has been seen running is offered its known stages and no guess. Guesses for any other end at twice its rating. One that has stopped is let go, by the planner or in a freeze by the reconciler, so it heats freely when it is switched on, or if it only needed a larger turn. The cost is that such a heater is lost to the rest of the cut.
  A first try (7cd9adb) was undone because `preheated-rooms` never recovered with it. It took five sound rooms of 12,120 devices for stopped: their sensors were stuck, and only the model said that they were cold. An unused turn now counts only if the sensor bears that out. But five rooms did not chill 5% of the homes. [That scenario](preheated_rooms_recover_late.md) lies on its guard's edge, and failed in the same way on other seeds with no change at all.
- **Test:** `TestHeatersThatAreSwitchedOffInACutLeaveTheirTurnsToNeighbours` and `TestAHeaterThatComesToNeedMoreThanAnyTurnIsLetGoBeforeItsFloor` in internal/decide/owner, and `TestAnUnusedTurnShowsNothingWhereOnlyTheModelSaysThatTheHouseIsCold` in internal/decide/forecast

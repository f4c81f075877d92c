# Heaters that were off at the unit got turns of up to 12 kW, and their neighbours went cold

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Four of 20 heaters on each transformer were switched off in a cut. Their caps rose to 12,000 W, and as the coldest homes they came first. Of 48 working homes, 19 to 33 fell over 1.95 °C.
- **Cause:** Every unused turn counted as a cap too low, up to four times the rating, even where the draw was well known. A heater that was then taken to have stopped still kept its turns, since the planner saw only a cold house.
- **Fix:** A heater that has been seen running is offered its known stages and no guess. Guesses for any other end at twice its rating. One that has stopped is let go at once, and no room is kept for it, so it heats freely when it is switched on. No working home now falls over 1.95 °C (the coldest to 19.79). The cost is in a freeze, where no planner lets it go: a heater that suddenly needs a fifth more than it has shown, or over twice its rating, reaches its floor before it shows its draw (18.51 °C, against 19.06 and 18.60). Outside a freeze such homes are up to 0.24 °C colder than before. In a freeze a heater that is off also keeps the turns that it had.
- **Test:** `TestHeatersThatAreSwitchedOffInACutLeaveTheirTurnsToNeighbours` in internal/decide/owner

# A shape's shallow first step gave far more than it asked

- **Status:** fixed
- **Found by:** [the winter run](../checking-a-winter-from-outside.md), which gave 1,140 to 1,320 kW for 700
- **How it showed:** 300 new homes with water heaters and cars were asked 0.7 kW each for an hour, and then 1.5. The first hour was reported as 1.35.
- **Cause:** Every device that the deep step needs is held from the cut's start, and must get its heat back in turns. Homes that have only just been held can use only part of a turn, and the planner gave few such turns.
- **Tried:** Having every held device bid for a turn in a shallow step gave 1.39.
- **Fix:** [Steering](../steering-a-cut.md) gives short turns. The hour is now 0.87, and so few homes are steered to 0.85.
- **Test:** `TestAShapesShallowFirstStepIsNotOvershot` in internal/verify/sim/virtual

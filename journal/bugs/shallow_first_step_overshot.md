# A shape's shallow first step gives far more than it asks

- **Status:** open
- **Found by:** [the winter run](../checking-a-winter-from-outside.md), which gave 1,140 to 1,320 kW for 700
- **How it shows:** 300 homes are asked 0.7 kW each for an hour, and then 1.5. The first hour is reported as 0.85 with no appliances. With water heaters and cars it is 0.97 in typical homes, and 1.35 in new ones.
- **Cause:** Every device that the deep step needs is held from the cut's start, and must get its heat back in turns. In the new homes the planner aims at 255 kW and its own simulation gives 307 to 385, probably because the transformers lack room for so many turns. Preheating is not the cause: five minutes' notice gives the same figures.
- **Tried:** Having every held device bid for a turn in a shallow step gave 1.39. Devices should instead join at the step that needs them.
- **Test:** `TestAShapesShallowFirstStepIsStillOvershot` in internal/verify/sim/virtual, which is expected to fail

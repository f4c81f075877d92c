# The report is 0.8 kW a home too low in rooms with light air and heavy walls

- **Status:** open; narrowed down
- **Found by:** the review of 83ba994
- **How it showed:** `preheated-rooms` fails `reported`.
- **Cause:** Not found. At a scale of 0.15 the error is 0.66. It is 0.78 with no unforecast warmth, 0.77 with no preheating, 0.50 with fine sensors, 0.46 with none stuck, and 0.13 with no walls. So the model of heavy houses is at fault, and not the preheating.
- **Fix:** None yet.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/preheated-rooms` in internal/verify/sim/virtual, as a known failure

# A light ask of homes with baseboards strays both ways

- **Status:** open
- **Found by:** five fresh seeds of `cold-week`'s homes, 5,120 of them, asked for 0.4 kW each for four hours
- **How it shows:** The means are 0.45 to 0.46, as steered. But quarter hours stray by about 0.09 either way, and the guards leave from 0.36 to 0.53. Two seeds pass both `delivered` and `overshoot`. Two fail `delivered`, at 85.5 and 86%, and two `overshoot`, by 0.01 kW a home. A drawn night of 1,300 homes with baseboards and half-degree sensors gave 78 to 87% of its promise, and had given 137% before it was steered.
- **Cause:** Two errors, each about as large as the room that there is. The report of such homes is up to 0.1 kW a home out in a quarter hour, and the cut is steered by it. And a partition's load three minutes ahead is foreseen only to 0.1 kW a home, since rooms of light air have had enough within a turn.
- **Ideas:** Raise the least that is steered to with the report's error band. Leave a light ask to tanks and cars where they can give it, and hold no baseboards.
- **Test:** `TestALightAskOfBaseboardsStillStrays` in internal/verify/sim/virtual, which is expected to fail

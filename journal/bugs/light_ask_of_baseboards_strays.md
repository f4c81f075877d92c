# A light ask of homes with baseboards strays both ways

- **Status:** open
- **Found by:** five fresh seeds of `cold-week`'s homes, 5,120 of them, asked for 0.4 kW each for four hours
- **How it shows:** The means are 0.45 to 0.46, as steered, and the guards leave from 0.36 to 0.53. Three of seeds 9021 to 9025 pass both `delivered` and `overshoot`. One fails `delivered`, at 87%, and it and another fail `overshoot`, by 0.014 and 0.026 kW a home. All three misses are in the cut's first 70 minutes.
- **Cause:** The report, which the cut follows to 0.015 in a quarter hour. On every seed it is about 0.09 kW a home too high from 15 to 35 minutes into the cut, and 0.06 too low from 45 to 70. The error is in heaters' baselines, free and held alike: they rise by 8% ten minutes before free heaters do. Water heaters are right.
- **Since:** Fresh seeds 23001 to 23005 all pass `delivered`, at 93 to 104%. One fails `overshoot` by 0.001, and another `reported` at 0.095. No cure was aimed at this, so that may be luck: on nearly the same code, 9022 still gives 88% and overshoots by 0.015.
  Light asks of [drawn nights](../which-promises-still-fail.md#fresh-nights) also fall short behind a report that is too high: night 22005 gives 77%.
- **Ideas:** The run begins an hour before the cut, and in its first half hour heaters draw up to a quarter less than their baselines. It is not the audit, which does not speak in this run. Begun four hours sooner, one seed of 2,560 homes has a report that is 0.021 out in a quarter hour, and not 0.050.
- **Test:** `TestALightAskOfBaseboardsStillStrays` in internal/verify/sim/virtual, which is expected to fail

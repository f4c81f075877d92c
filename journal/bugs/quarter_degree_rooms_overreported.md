# The report was 0.1 kW a home too high where sensors move by a quarter of a degree

- **Status:** fixed
- **Found by:** the test of every kind of scenario
- **How it showed:** `preheated-rooms` failed `reported` at 0.138 kW a home, and the truth was outside the band in all ten quarter hours.
- **Cause:** There were two meanings of coarse. A tracker follows steps of up to 0.3 °C, but a mirror was fed only through steps under 0.2. Between them, mirrors ran on the zone's weather, which a cut hides.
- **Fix:** A mirror is fed through any sensor that its tracker follows.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/preheated-rooms`, with `-kinds`

Figures are kW a home, from runs that stop at 20:15: the worst error, and the mean one in brackets. The guard is not judged at a scale of 0.2.
The last two columns are from a trial build, whose band lacked the fix's doubt about stored heat.

| Scale | Seed | 982751f3 | Before | Mirrors fed | Instead, no `Crowd.Absorbed` in the zone's weather |
|---|---|---|---|---|---|
| 1 | 152 | | 0.138 (+0.099) | 0.054 (-0.010) | 0.118 (+0.080) |
| 0.2 | 152 | 0.090 | 0.107 (+0.064) | 0.051 (-0.012) | 0.062 (+0.013) |
| 0.2 | 1 | 0.100 | 0.115 (+0.050) | 0.115 (-0.021) | 0.070 (+0.014) |
| 0.2 | 2 | 0.083 | 0.085 (+0.023) | 0.052 (-0.021) | 0.130 (-0.076) |
| 0.2 | 3 | 0.113 | 0.090 (-0.022) | 0.084 (-0.017) | 0.146 (-0.076) |
| 0.2 | 4 | 0.083 | 0.070 (-0.032) | 0.064 (-0.016) | 0.134 (-0.093) |

Leaving out `Absorbed` looked as good on the first two seeds, but it only moves every error down. Feeding takes away their spread, and leaves the report 0.02 low.

#!/usr/bin/env python3
"""500 homes have baseboard heaters. Nine links in ten are down through a cut, and half of the residents override meanwhile. All report again afterwards,
with the time of each override and their totals.
Expected: the final report is near the truth. The promise is not judged. With --control the links stay up."""

from _sim import *

judge(
    play(
        "scenarios/offline-overrides.yaml",
        control="""timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 90, ask_kw_per_home: 1.0}
- {at: d1 17:10, do: override_wave, pct_of_homes: 50, within_min: 40}""",
    ),
    quarter=0.15,
    delivered=0,
    least=0.3,
)

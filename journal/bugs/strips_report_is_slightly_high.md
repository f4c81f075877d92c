# With strips in every home, a report is slightly high

- **Status:** open
- **Found by:** running `all-strips` on seeds 81001 to 81005
- **How it showed:** The worst quarter of an hour is 0.046 to 0.103 kW a home out. None of those fails the guard, but one is over the test's 0.07. The report is 0.018 high on average, and 0.055 in the cut's third quarter of an hour.
- **Cause:** Not traced. Before the cut, the real houses swing together about every 45 minutes, and their mirrors do not.
- **Tried:** Spreading a mirror's phases every hour, in place of every two, takes the mean to 0.014, but a report in deep cold is then 0.076 out. Taking the walls' drift out of that spreading gives 0.022. Neither was kept.
- **Test:** `TestTheReportOfStripsIsStillOff` in internal/verify/sim/virtual, which is expected to fail

# Two servers of three could go 15 s with no leader after a hand-over failed
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** With the third down and a vote lost, 8 seeds of 300 had no leader for 3.6 to 15.5 s.
- **Cause:** The former leader and its successor each took themselves to be first in line. With their timers in step, every vote split.
- **Fix:** A former leader waits a whole line longer, and a vote that has failed once adds a random wait. All 300 seeds have a leader within 2 s.
- **Test:** `TestTwoSurvivorsElectOneAfterAHandOverThatFailed` in internal/verify/sim/cluster

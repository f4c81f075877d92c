# Some drawn nights cut well over their ask

- **Status:** open
- **Found by:** [tracing the drawn nights that fail](../which-promises-still-fail.md)
- **How it shows:** Of the 80 recorded nights, 21 have a quarter hour over 115% of the ask by more than the guard allows. Homes then give more than was wanted. Played again since, night 33 passes that by 0.30 kW a home.
- **Cause:** Eight are protected nights, on which the guard counts protection's turns as the cut's. On four, links, servers or power were lost, and the last plans gave their margin. On five the report is too low, on three its band is wide, and on one an overlapping event ends. Overlapping events also each add their own allowance for the error of the report that they share.
- **Fix:** None for these.
- **Test:** None of its own. Those nights are compared with scenarios/nights.json.

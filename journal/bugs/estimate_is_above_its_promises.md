# The estimate's firm kW were above every call's promise

- **Status:** fixed
- **Found by:** a trial of b74b1ce9
- **How it showed:** The headline was 224 kW, and its three calls were promised 175, 143 and 83. The money used the headline. On another fleet the promises were above it, with no comment.
- **Cause:** Firm kW were what homes gave, which a utility cannot sell unless it was promised.
- **Fix:** Each day's firm kW are the lesser of the promise and the worst quarter hour. The page, the terminal and feeders.csv give all three. Using the promise alone would have hidden the days on which it was missed.
- **Cost:** Estimates are lower. A plain programme is still credited with all that it gave, which favours it.
- **Test:** `TestTheHeadlinesFollowFromTheTables` in internal/verify/sim/estimate

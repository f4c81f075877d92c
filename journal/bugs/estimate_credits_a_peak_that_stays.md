# The estimate credited capacity while the peak stayed as high

- **Status:** fixed
- **Found by:** a trial of b74b1ce9
- **How it showed:** A peak that stayed at 19.1 MW was credited 168,000 USD. With a ceiling of 95% it fell by 1 MW, and the net value fell too.
- **Cause:** The price multiplied firm kW, and only a rise of the peak was set against that.
- **Fix:** A line of its own takes back the firm kW by which the peak does not fall, so that a utility which is paid for the cut's hours can still read its figure. The page and the terminal say when that is so, and name the ceiling.
- **Cost:** With the default ceiling, rebound's net value is far lower. On the sample's Orchard, with 60% enrolled and 120 USD a kW, it went from 25,900 to -1,110, and is 3,280 at a ceiling of 95%. The plain programme's went from 24,100 to 4,850. On EPRI's circuits, with `--sample 600`, rebound's is -2,100 by default and 110,000 at 95%, against the plain programme's 170,000.
- **Test:** `TestCapacityIsWorthOnlyAsMuchAsThePeakFalls` in internal/verify/sim/estimate

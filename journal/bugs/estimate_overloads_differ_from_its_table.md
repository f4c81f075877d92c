# The estimate's count of overloads did not follow from its table

- **Status:** fixed
- **Found by:** a trial of the console at b74b1ce9
- **How it showed:** It counted 1 for rebound and 0 for a plain programme, where the page's rule and rows gave 3 and 5.
- **Cause:** The count used the highest of five plays with no event, and the page printed the first.
- **Fix:** The page and transformers.csv give the highest too, and the page states the true rule, which is applied to the figures as printed. Counting against the first play would charge programmes for chance in thermostats' cycles.
- **Cost:** None.
- **Test:** `TestTheHeadlinesFollowFromTheTables` in internal/verify/sim/estimate

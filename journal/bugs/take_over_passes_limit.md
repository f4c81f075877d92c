# Plans that took over from pickups passed the limit for comfort

- **Status:** open. It was thought fixed, since its test's one street kept the limit by 3 W
- **Found by:** the review of 046e874a
- **How it showed:** From the third hour after an outage, a street carried 57 kW on 54.
- **Cause:** Where a limit is given up, homes may run up to the peak with no plans. That counted cold homes all running at once, so only the ledger's ceiling held them.
- **Fix:** That peak is now the one of an ordinary night, or else the limit. The street reaches 53 kW, and its coldest home is at 20.1 °C after six hours, where it was at 20.3. A home that is free in such a quarter hour also keeps its place in new plans. Without that, waves stalled, and the load swung from 35 to 60 kW.
  Devices that take no new plans can still add one home's draw, if they are half of the street.
- **What is left:** With rooms that start up to 0.1 °C warmer or colder, eight streets of ten pass their limit of 54 kW, five of them by over 5 kW. The mean is 2.8 kW. With four homes missing, no street of six does. On two streets that were traced, the ideal had 12 or 13 homes free in each quarter hour that it gave up, which keeps the limit. But a replan changed which homes, and its waves stalled half way. Quarter hours were left with from 6 to 15 free, as many as the ledger's no-event peak allows, and the next search came an hour later.
- **Test:** `TestPlansThatTakeOverKeepTheLimit` in internal/decide/owner, and `TestPlansThatTakeOverInEveryHomeStillPassTheLimit`, which is expected to fail

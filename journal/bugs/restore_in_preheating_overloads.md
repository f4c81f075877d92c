# A restore in preheating can overload transformers

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** At first, 62 to 71 kW on a limit of 58.8. It came back when the planner took over recovery from the reconciler, in 60655ece.

  | Build | Runs past the limit | By over 5% | Highest quarter hour of each run |
  |---|---|---|---|
  | 982751f3 | 0 of 12 | 0 | 56.2 to 58.8 kW |
  | The parent of 60655ece | 0 of 8 | 0 | 54.9 to 58.0 |
  | 60655ece | 8 of 8 | 7 | 59.9 to 64.8 |
  | An hour later | not counted | 4 of 10 | not noted |
  | 9c02861f, eight side by side | 1 of 8 | 0 | 49.0 to 60.4 |
  | 9c02861f, twelve side by side | 10 of 12 | 1 | 58.0 to 63.7 |

  The rate differs much between batches, so one batch that holds does not show that it is mended.
- **Cause:** At first, a suspension was a cancel that freed all homes in one minute. Later, homes were let go up to the ledger's bound, which may lie above the limit.
  The last cause was in any round that came a minute or two before a hold ended. It read the plan late in its first step, found it free, and so took a heater that was off to be satisfied. Its room went to a neighbour, and both then ran. After a restore, rounds come every minute.
- **Fix:** Such a heater starts a simulation as just released. The script then held in 16 runs of 16, at 48.0 to 56.1 kW.
  Two margins were tried first, and neither helped: a turn kept in hand (4 runs of 8 failed), and no room from runs that are about to end (9 of 16).
- **Test:** `TestAHomeThatIsAboutToBeFreedIsExpectedToRun` in internal/decide/planner. `TestCancelInPreheatingFreesHomesAsThereIsRoomAndCountsTheRest` in internal/decide/owner covers the first cause.

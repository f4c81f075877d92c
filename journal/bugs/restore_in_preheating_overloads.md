# A restore in preheating can overload transformers

- **Status:** open (fixed once, and now worse than in 982751f3)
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
- **Cause:** At first, a suspension was a cancel that freed all homes in one minute. Today's is known in part: homes that leave after a cancel were let go up to the ledger's bound, which may lie above the limit.
- **Fix:** The first cause was fixed as for cancel_in_preheating_overloads. They now leave only as the limit allows, unless the transformer would pass it anyway. With a first form of that, one run of two still reached 59.6 kW, where two of four had reached 60.7 and 62.6.
- **Test:** `knownbugs/plans/restore_in_preheating_overloads.py`, which is expected to fail, and allows nothing over the limit. `TestCancelInPreheatingFreesHomesAsThereIsRoomAndCountsTheRest` in internal/decide/owner covers the first cause.

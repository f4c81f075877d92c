# A call that no home may serve is promised a little, and pays nobody

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** `go run ./acceptance -winter` failed on seed 1 with "event 7 was admitted 1 kW, and pays nobody". Event 7 asked 120 homes for 96 kW in the same hour as event 6, and was scaled down to 0.541 kW. It should have been refused: 118 homes were at their two events for the day, one was overridden until after the cut, and one was medical. The check is right.
- **Harm:** The promise was false, but no pay was missing. No plan named event 7, so no home was held for it or passed its limits. The 118 homes of event 6 have its 118 rows. The region gave 123 kW on average in that hour, against 96.5 promised to both.
- **Cause:** The planner's `mostToCut` started from the devices' whole baseline, and took off `Drain` for each that may not serve the order. For a heater that is not steady, the baseline has `NoEvent` and `Drain` has `Normal`. Where the first is higher, the difference was left over for an order with no devices. `allocate.credit` left a like remainder. `sliver` did not refuse it, since it asks 5 W for each device called, and none is.
- **Evidence:** In the test, 60 homes at their limit are promised 1,262 W, and no unit may serve the order. With `Drain` put in the baseline for a trial, the remainder is zero and the call is refused. Taking out `Trailing` changes nothing there. The winter run was not replayed: its record fits this cause, but does not hold the planner's sums.
- **Age:** The test gives the same 1,262 W at 48357e75, so no later commit brought the fault in.
- **Fix:** Each store keeps its own part of the baseline. `mostToCut` adds up the parts of the devices that may serve the order, so with none it is exactly zero. `allocate.credit` takes off the same parts. `go run ./acceptance -winter` then passed on seed 1.
- **Cost:** One more series for each heater in a round of planning.
- **Test:** `TestACallThatNoHomeMayServeIsRefused` in internal/decide/owner

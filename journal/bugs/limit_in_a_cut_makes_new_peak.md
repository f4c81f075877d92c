# A feeder's limit that came during a cut made a higher peak than no limit

- **Status:** open: the new peak is fixed, but the limit is still passed by 2 to 5%
- **Found by:** giving an order with a limit an hour into a cut
- **How it showed:** The load kept the limit for six hours, and then jumped to 122% of it, and 111% of the no-event peak. With no limit, every guard passed.
- **Cause:** The limit became the recovery's ceiling, though it left no room to repay the cut. Homes stayed cold until their recovery fell due, and then all had to run.
- **Fix:** A round whose ceiling a limit lowers first simulates the promises alone. If homes would then burst through it, or stay cold, it bisects for the least kW that mends that, up to the event's own ceiling.
  That takes two to six more simulations, and none where no limit binds. A call is still sized under the limit itself.

  | 1,040 homes, seeds 9101 to 9104 | Before | After |
  |---|---|---|
  | Peak, % of the limit | 122, 124, 110, 116 | 105, 105, 104, 104 |
  | Peak, % of the no-event peak | 111, 109, 102, 105 | 98, 98, 100, 98 |
  | Homes cold once recovery was due, % | 10.9, 8.3, 3.7, 7.6 | 1.5, 1.7, 1.7, 2.2 |
  | Firm kW a home, of 0.9 promised | 0.95, 0.92, 0.97, 0.89 | 0.91, 0.95, 0.97, 0.86 |

  The limit is still passed, since comfort comes first. Eight runs with the order before the call kept both the limit and the promise, as they had. Those at full depth gave up to 0.11 kW a home less above their promise.

  That search had a fault of its own. It restored the round's guide, and with it wiped what the feeder could repay, while the simulation still took that as worked out. So every home was allowed no debt, and got turns through the cut's last hour.
  On 1,000 homes the firm cut was 0.29 kW a home of 0.9 promised, and is now 0.94, with recovery in 271 minutes for 243.
- **Test:** `TestALimitThatComesDuringACutMakesNoNewPeak` in internal/verify/sim/virtual allows 6%, and expects the limit to be passed. Its seed now reaches 102.3 and 102.5% on two deals, which is within the guard's 3%. The four seeds above were not played again. `TestALimitThatComesDuringACutLeavesItsPromise` is for the second fault

# Catching up, and releasing a whole street

## The problem

A home that leaves its plan cold runs flat out. The planner simulated that, but the ledger charged it only its normal draw, so the ledger view, `at_risk` and later waves all saw room that was not there.
And where released homes passed the limit by themselves, nothing could be done but raise an alarm.

## Counting it

| Option | Outcome |
|---|---|
| An allowance that varies with time | Needs a new shard format. Not built. |
| One long turn in place of an early end | Those plans end early because no turn fits. Not built. |
| The planner's expected excess, added to the committed reserve | Chosen. No layout changes, and every replica enforces it. |

The excess is net of free neighbours that are off, so the ledger is never stricter than the simulation that made the plans. Over 36 runs of twelve scenarios, mean firm kW a home went from 0.8431 to 0.8429.

## Too many releases

We could refuse a release that does not fit, or queue it. Both leave the last caller, who may be the most in need, with no heat at all, and the control group has answered before a shard sees the request.
So we built a third way (139815a to 9bfdaad): every release still lifts the plans at once, and the planner has released homes take turns as a last resort. **It does not ship.**

In the owner's test rig, 20 heat pumps have 36 kW of room, and some are released ten minutes after a two-hour cut. Minutes over the limit in the next eight hours:

| Released | 0 | 2 | 5 | 8 | 12 | 16 | 20 |
|---|---|---|---|---|---|---|---|
| Before | 0 | 0 | 7 | 8 | 12 | 200 | 206 |
| After | 0 | 0 | 7 | 3 | 7 | 2 | 2 |
| Before, with the neighbours cut off | 8 | 37 | 99 | 148 | 186 | 203 | 206 |
| After, with the neighbours cut off | 8 | 37 | 99 | 113 | 96 | 2 | 2 |

These are from 139815a, and a single street is noisy: after later changes, 12 releases gave 25 minutes, and 16 with the neighbours cut off gave 42.
Silent neighbours keep their turns, and what they leave is often less than the released homes' normal draw. Those homes then stay free, and the transformer shows as at risk.
The price of turns is time: with all 20 released the last home is warm after 196 minutes, not 23, and one cools by 0.25 °C while it waits.

Two things went wrong on the way. The bonus for a turn in progress let a waiting home cool by 0.6 °C, so these claims are five times as steep.
And one home cooled by 1.6 °C, because a wave left over from before its release was sent once it could take plans again.
A first version kept paced homes until the deadline, even with room for all. They now leave like any other, and those that are free take more room: with all 20 released, the last is warm after 340 minutes, and one cools by 0.5 °C.

## Why turns were taken out again

The rig has perfect links. The outside check released whole streets with 5% of devices silent and the rest delayed, and found two things.

- **Turns did not hold the load.** Five-minute means on 49 kW transformers were still 62, 50, 77, 73 and 73 kW. A turn that did not fit left its home free, so homes were paused and then restarted together.
- **A home that had since opted out was held again.** That was the third case in an hour that the exception had missed, after the deadline and medical homes.

So it broke the documented promise that a released home gets no plan, kept the last one cold for hours, and did not protect the transformer.
A release is an override on a resident's behalf, and overrides always win. The neighbours make way, the catching up is counted, and `over_by_overrides` tells the operator when that is not enough.

# A protected limit binds every plan

Protection and events used to take whole devices from each other, and batteries' supply was counted but not booked.

| Question | Chosen | Not built, and why |
|---|---|---|
| The hours before a cut | Protection edits those minutes inside the event's plan | Keeping only the earlier turns fails when the order comes after the call |
| A recovery that would pass the limit | Protection takes it over | Batteries in the event's allocator would repeat protection's logic |
| Supply under turns | The forecast names it, and a bound forbids lowering it | A negative charge overstates supply once the battery's own heater loses its turn |
| Stale pickup schedules | Work them out at each look, and keep the old while they serve | Renewing on any change of a tenth was tried: 80 plans in 50 hours for 20 homes, where at most 60 are allowed |

## After a feeder's limit

The hardest case is a load that is flat, and so always at its peak. These figures are for 40 such homes that usually draw 70 kW, and swing to 82.

| Rule | Peak | Also |
|---|---|---|
| Strictly under the usual peak | | A home was at 19.3 °C six hours later |
| Turns are bounded, but homes leave at their own times | 97 kW | |
| A share of the feeder's peak for six hours | 96 kW | The same peak, six hours later |
| Leaving waits too, with 5% of the need to make up in | 80 kW | The last home left after 7¾ hours |
| The same with 10% (chosen) | 83 kW | The last left after 6½ hours |

Another wrong guess was to use batteries from the start after an outage, as after a cut. On three seeds of `pickup`, the time over the limit rose from 0.7% of the twins' to 1.7%, and each device got one more plan.

At first this rule held after every window, with or without a feeder's limit. A tight street with batteries then reached 67 kW on 48 in plain use, in four runs of four, where it had kept its limit. That had [another cause](bugs/tight_street_passes_limit_with_charge_to_spare.md).

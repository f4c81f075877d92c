# A protected limit binds every plan

Protection and events used to take whole devices from each other, and batteries' supply was counted but not booked.

| Question | Chosen | Not built, and why |
|---|---|---|
| The hours before a cut | Protection edits those minutes inside the event's plan | Keeping only the earlier turns fails when the order comes after the call |
| A recovery that would pass the limit | Protection takes it over | Batteries in the event's allocator would repeat protection's logic |
| Supply under turns | The forecast names it, and a bound forbids lowering it | A negative charge overstates supply once the battery's own heater loses its turn |
| Stale pickup schedules | Work them out at each look, and keep the old while they serve | Renewing on any change of a tenth was tried: 80 plans in 50 hours for 20 homes, where at most 60 are allowed |

One wrong guess: holding turns strictly under the street's usual peak after a feeder's limit left a home at 19.3 °C six hours later. Homes that are still held now always get their need.

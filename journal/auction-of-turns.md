# An auction of turns, and how deep to cut

## The problem

The planner has about 10 µs a home for a first plan, so no solver will do. It must hold a flat cut, keep every transformer and the feeder under their bounds, and repay in six hours.

One forward simulation does all three. The cut is only a ceiling that lies below the no-event load, so the same auction serves for both cut and recovery. Bids are graded
into 512 buckets, which spares the section a sort. An offer takes 11 to 16 µs a home on a busy machine, forecast included: a little over the budget.
Against a linear program that knows everything it reaches 81 to 96% where transformers have room, and 61% where they do not.

## What bound, in turn

On northmere at 0.02, seed 37. I expected the last quarter of an hour to be the worst, when overrides have mounted up. In most runs it was the **first**.

| Change | Firm kW a home | Note |
|---|---|---|
| First run | 1.065 | Batteries ended 15% low: homes being released outbid them |
| Thermostats that have stopped calling are modelled | 1.023 | The first step had been flattered by turns that went unused |
| Depth reckons with 75% of the prior override rate, and with silent devices returning | 1.083 | The promise still uses the cautious figures |
| A cut may deepen by only 4% after it begins | 1.098 | The mean fell from 1.19 to 1.15: debt that bought nothing |
| Cuts are sized by the room left once overrides are known | 1.143 | Their debt and their reserve had both been counted |

Other changes came between these rows, so the steps are not exact. What binds in the end is the feeder's room to repay, together with the 1.95 °C of droop.
Asking for recovery half an hour sooner cost 0.09 kW (1.13 to 1.04 on seeds 101 to 104), so that margin was given back.

At full size, on seeds not used for tuning:

| Commit, seed | Firm kW a home | Promised | Added overloads, of 30,000 | Worst rebound, % | Recovery, minutes |
|---|---|---|---|---|---|
| 195f94f, 501 | 1.141 | 0.90 | 21 | 101.7 | 276 |
| 9f6880c, 601 | 1.137 | 0.90 | 12 | 101.5 | 277 |

## The reserve must not starve

With a reserve of 2.5 standard deviations, streets with cars or unenrolled neighbours had less room than their homes normally draw. Homes were held all night for the sake of
a transformer that would have carried them with no event: 15% were still cold ten hours later. But overload is *added* only above the peak that the transformer reaches anyway.
Letting the reserve shrink in that case, never below half a deviation and never past the limit, took recovery on `neighbours` from never to 288 minutes, and firm kW from 0.74 to 0.83.

Most of the overloads that remain fall in the twenty minutes after the cut. A resident overrides late, the battery refills at 5 kW, and the first turns start beside it.

## Preheating

`experiments/planner/notice.yaml`, a four-hour cut, seeds 101 to 104, commit 9f6880c: 0.94 kW a home with three hours' notice, and 0.80 with ten minutes'.
The protocol can raise a setpoint, and the planner does not use that. Under the feeder ceiling there is room for only a few tenths of a degree, which the deadband already offers.

That scenario also found a fault. Batteries waited until homes were warm and then charged at a sixth of their capacity an hour, so nine hours after the cut they were 10% low while
homes had no debt at all. They now start by the time they need, and end within 1%.

## What is still wrong

- Homes whose compressors cannot keep up overnight are left out. Burlington at -20 to -28 °C gives only about 0.2 to 0.4 kW a home.
- Transformers derated below their normal load cannot repay in six hours. If they serve over a tenth of the homes, the recovery guard can fail.
- With a fifth of homes charging cars, recovery is close to its limit: shortly before that commit it took 360 and 362 minutes on 2 of 12 seeds.
- Houses with light air cool by half a degree within one step, so the share that counts as cold hovers near 5% for hours. Fine steps and a margin for that dip took `two-node`
  from 6 failures in 6 seeds to 1 in 12 (361 minutes), and its cut from 1.03 to 0.88 kW. Letting such homes keep their turns throughout was no better.
- After a morning event, released thermostats meet the evening peak in a new phase, and about 0.4% of transformers then score an added overload by chance.

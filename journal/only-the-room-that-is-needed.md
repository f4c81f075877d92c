# A recovery takes only the room that it needs

## The problem

After [the ceiling came before the six hours](ceiling-before-the-six-hours.md), the planner no longer meant to make a peak, and drawn nights still did. Of 40 calm ones of 5,200 homes, 12 failed a guard on the recovery, and seven of those passed 103% of the no-event peak.
I logged each whole round's ceiling, baseline and expected load by kind of device, beside the true load and the twin's. To save time, most runs are of one feeder of 1,040 homes: a drawn night of 1,300 without its small feeder.

| Night | Peak | What the trace showed |
|---|---|---|
| 5008 | 107% | The feeder ran at its ceiling for nine hours, though homes were warm after five. All tanks then came due in one step, and drew 27% of the peak for 16 expected |
| 5006, 5019, `two-peaks-one-feeder` | 107, 104, 108% | Light air. The load swung between 76 and 118% with a period of 30 minutes |
| 5032 | 107% | The ceiling rose towards a morning peak whose forecast was 4% too high |
| 6033 | 103% | Tanks that were topped up for the cut took it all in five minutes |
| An hour on a level load | 110% | [Batteries were freed while short](bugs/brief_cut_frees_batteries_into_peak.md) |
| 5029, 5030 | Debt of 0.39 and 0.30 °C | Room was kept for free batteries that never charged |
| 5033 | Late, at 509 minutes | Batteries were filled for the second cut while homes went cold |

The forecast of a peak is about 1.5% out, a quarter hour's load about as much, and a recovery has thirty quarter hours. So a feeder that runs at its ceiling often passes 103%. Most had no need to: they ended with no debt.

## The choice, and each part's gain

Each figure is one run, and runs of one night differ by about a point. Changes that share a row were not tried apart. Others' changes to steering and the forecast came in between rows.

| Change | Gain | Cost |
|---|---|---|
| The verdict sets how much room is kept in hand. Tanks and batteries come due by lot | 5008: 107.1 → 97.8. 5030: 104.7 → 102.2. 5032: 106.8 → 104.7 | 0.3 to 0.7 hours more under a plan on 5008 and 5032 |
| An hour's plans may last as long as two hours' | 109.5 → 99.8, and overloads 8 → 0 | 1.1 hours more there |
| Rounds fall on the quarter hour. A long first step counts its first 15 minutes. Meters are compared by the quarter hour. Room is kept in the plans made during the cut too | 5006: 107.1 → 99.3. 5019: 103.7 → 101.5. `two-peaks-one-feeder`: 107.5 → 98.4. 5036: 102.0 → 98.9 | 5019's debt, 0.20 → 0.23. A third fewer rounds in recovery |
| A free battery that is not catching up is not expected to. Room that meters show is used, however much time there is | Debt of 5029: 0.39 → 0.20, with the row above. 5030: 0.30 → 0.25 | 5030's peak, 100.7 → 102.1 |
| What is kept grows with the room | 6019: 109.6 → 106.9 | 0.2 hours |
| A distant peak counts at 97% | 5032: 104.1 → 102.2 | Its promise, 1.39 → 1.31 kW |
| Warm homes keep clear even while others are late | 5047: 104.0 → 101.0 | |
| A recovery that goes badly may use a peak that comes within nine hours | Debt of 5054: 0.29 → 0.21. 5030: 0.25 → 0.23. 5041's batteries: 10.3 → 6.7% | 5054's peak, 94.5 → 95.8 |
| Topping up counts at half way to a whole turn | 6033: 103.2 → 100.1 | Its promise, 0.824 → 0.820 |
| A transformer may be replanned at every quarter's round, and preheating counts no unused turns | 9516, in preheating: 4,907 kW → 4,334 by the first alone, 4,174 by the second, and 4,126 by both. It was 4,352 before all of this | |
| Batteries yield to cool homes ahead of a cut | 5033: 509 → 60 minutes. Cold homes on 5081: 13 → 6% | Under 0.01 kW on seven calls with notice |

**The swing in light air** came from the clock. Rounds were ten minutes apart and steps fifteen, so a round's first step was 14, 19 or 24 minutes long in turn. In a long step the auction gave more turns, since each was expected to be used only in part, and they all began at once.
Old plans, which are read once a step, were also taken to draw up to a tenth less than they did.

## Results

These count nights that fail any of `feeder_rebound`, `added_overload`, `recovery` and `debt`. No whole set of 5,200 homes was played afterwards.

| Nights | Code | Failed | Highest peak |
|---|---|---|---|
| 20 calm from 5040, of 1,040 homes, fresh | The table's first five rows | 4 | 104.0% |
| 30 calm from 5060, of 1,040 homes, fresh | Its first eight | 5, and one of them on the peak | 103.4% |
| 32 rough from 6000 with no outage, of 1,300 homes | Various, from the third row on | 6, and five of them on the peak | 107.0% |
| 14 rough with an outage | The same | 9, all on `recovery` | 100.1% |

Three of the five calm failures were late between two cuts. Two were played again once batteries yielded, and are still late.
Four failing nights of 5,200 homes were played again. 5006 went from 105.5 to 98.2%, 5019 from 103.8 to 102.3, and 5024 from 103.6 to 99.5. 5028 still overloads 8 transformers of 538. All four kept the same kW, and their hours under a plan changed by -0.2 to 0.5.

## Wrong guesses

- **That misstated watts lift the ceiling.** On 5036 and 5038 the forecast peak was within three points. On 5032 the error was in the morning's weather and not in the evening's peak, and on 5030 it made the recovery too timid.
- **That the ceiling should be fixed at the call.** The forecast at the call was the worse one as often as not: 22 points low on 5037, and 7 on 5041. A new owner would also have to be told it. Keeping room in hand covers a rise of a few points, and only 6019 rose by more.
- **That the 3% should come off the mean of the hours ahead.** That starved afternoons whose evening peak is far higher: an hour on a cold morning got 124 kW, and 197 with the 3% off the peak itself.
- **That rounds on the quarter hour needed nothing else.** A transformer rests for 19 minutes between replans, so only every other round could change plans. Baseboards that were being preheated then swung between half and all of the load, and one night reached 126%. It now reaches 105.7%.
- **That coming due by lot is free.** In sizing it cost `deep-cold` 4% of its promise. Batteries that came due before the six hours took `low-watts` from 357 to 370 minutes.
- **That first plans book a peak because they ignore echoes.** Following each cycle changed nothing. They count on thermostats that resume their own call, and the check after bookings took all of those to run.

## What binds now

- **Outages.** Nine of 14 rough nights with an outage failed `recovery`. Pickup turns hold homes back for hours, as protection is ordered to, while the twins surge. That comes four to nine hours after the cut, and the cut's clock counts it.
- **Chance on small transformers.** On 5028, each twin overloads 9.4 transformers on average against the other four, the run 8 against all five, and the guard allows 5. Four of 13 overloads that I looked at came within half an hour of the transformer's last plan ending, so the last tank's turn may add some.
- **The forecast.** Heat pumps that lock out for the first time put the morning's load 5 to 22% above it (5037, 5081). Late in some recoveries the heaters' baseline falls by a quarter within an hour (5073, 6019).
- **`low-watts`** recovers in 357 to 362 minutes, against 321 at 5446114d. Its transformers bind, and it spends 79% of the twins' time over their limits, where it spent 94%. Which rule did that is not traced.
- **[Plans that last to their deadline](bugs/plans_end_owing_at_their_deadline.md)** booked a peak most of a day ahead, until [a round came to spend its margins on that](no-peak-at-the-end.md).
- Feeders of under 800 homes have none of the feedback.

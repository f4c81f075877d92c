# One capacity, and one order of priority

## The problem

An offer was the worst step of a simulation, which depended on how deep that aimed. So an offer that fell short tried up to 36 aims, and sized and compiled each afresh.
In deep cold that took up to 141 simulations, and a full fleet's call missed its deadline. Each ask searched other aims, so a smaller ask could get more than was said to be available.
The third of three peaks was refused because the second's promise, which it could not affect, moved by a part in a hundred between two simulations.

Figures are kW a home, as admitted; firm. They are single runs in virtual time, and the forecast changed while they were taken. "Cold" is 1,200 homes at -21 °C, seed 1.

## Search on the depth

The old search was on the debt that a home may keep. Its traces showed why the ladder helped: a generous allowance with a lower aim left fewer homes cold at the same depth (2.0% against 2.5% at 0.81 kW), and left fewer out.
So the allowance is now fixed, and the search is on the share of what it gives. A promise is then a plain floor on the depth, and a mild night needs one probe.

| Step, each on top of the last | Cold | Burlington, seed 1 |
|---|---|---|
| The ladder | 0.740; 0.760 | 0.405; 0.481 |
| One search on the depth, promised from what is booked | 0.732; 0.816 | 0.440; 0.484 |
| Leaving furnaces out of an eased cut. Dropped | 0.726; 0.785 | 0.436; 0.467 |
| The depth stays when homes are left out | 0.761; 0.810 | 0.445; 0.478 |

`deep-cold`'s call went from 25 simulations, with the two smaller fixes before this one, to 7 at an ask of 1.5. Asks of 0.7 and 0.3 take 12 and 17, since their lighter plans are made after the capacity's.
`BenchmarkOffers` went from 549 to 198 µs a home, both on a crowded machine. A simulation costs what it did, so the next lever is a layout in columns.

## What the traces showed

| Symptom | Cause | Change |
|---|---|---|
| A tenth of cold first plans were dropped at booking | The simulation gave free turns to heaters whose allowance covers a whole turn. The ledger refuses any turn where there is no room | The same rule in both. The promise comes from a last simulation of the booked plans |
| Homes sat at their floors beside warm ones that had turns | All homes that must run made the same claim, so their place in the list decided | The nearest to its floor goes first |
| `weak-heat-pumps` never recovered | At the call, four heat pumps in five had not yet shown their draw, and were taken at 3.0 kW for a true 2.35 | Their neighbours stand in for them: 0.81; 1.04 became 0.64; 0.68, recovered in 227 minutes |
| `night-event` took ten hours | The planner foresaw 8% of homes cold, and kept to the ceiling | Comfort comes first. Alone, that took the feeder to 104% |
| The same, at 104 to 107% | Homes were still held as the load rose to the evening's peak | An overdue recovery may go up to the coming mean load. The coming peak was too much, and nothing at all left batteries 10% short |
| `plain-inverters` reached 108% | The ceiling was raised by doubt, and rested on a baseline that ran high in the cut | Doubt only lowers the sizing: 105.5%. The forecast's own fix gave the rest |
| `rough-night` overloaded blind transformers | Batteries' turns were fitted beside thermostats whose phase was taken as known five hours ahead | They leave room for any phase: 3 overloads became 1 on seed 7611 |

## What failed

| Tried | Outcome |
|---|---|
| Judging comfort in a cut by a room's air | `all-strips` fell from 0.85 firm to 0.22. It now goes by the whole house, and a cut that sags counts as too deep. That gives 0.70 |
| No transformer keeps more debt than it can repay | Mends a derating that leaves little room, but costs `deep-cold` 0.08. It now applies only where the promise alone fails the guard, or a transformer has lost its room |
| Batteries claim early where the feeder has little room | `night-event` refilled, and Burlington lost 0.07 |
| Letting go the homes of a derated transformer in the cut, whatever the load | Peaks of up to 71 kW, against 57 with no event. They now leave only as its no-event peak allows |
| Trusting low running watts whatever the meters say | `low-watts` fell from 0.65 to 0.46. A hard threshold then failed on a feeder whose scale was 1.05, so it is a ramp |
| No special case for a pressed section | Less time over the limit, but 0.04 less at -24 °C and 0.10 less on `low-watts` |
| Letting homes go wherever turns lack room, withheld room included | Snow on solar panels took a transformer to 65 kW on a limit of 49 |
| Halving the doubt about inverters, before the forecast's fix | `all-inverters` took 468 minutes |
| Wider margins, or fewer early ends, in blind first plans | On identical houses, 24 to 28 added overloads of 120, against 17 |
| First plans that allow for free homes' rhythms, and take fewer homes | Peaks on a test street fell from 56 kW to 52, but `first_plans_hold_homes_at_floor` failed four runs of four, and a fifth of cold homes were armed late |
| Fewer homes in every round of an eased cut | That script failed four runs of four |

I expected leaving a chilled home out to relieve its neighbours. On small streets it mostly chilled the next, and I built two ways round that before finding the tied claims.

## On fresh seeds

Seeds 501 to 505, unless the file's own is named. No guard failed but `reported`, once.

| Scenario | Admitted | Firm |
|---|---|---|
| `weak-heat-pumps` | 0.61 to 0.70 | 0.55 to 0.73 |
| `night-event` | 0.38 to 0.43 | 0.31 to 0.43 |
| `plain-inverters` | 0.68 to 0.71 | 0.70 to 0.76 |
| `rough-night`, its first event | 0.60 | 0.55 to 0.66 |
| `day-ahead-refused`, seeds 1 to 4, the least of its peaks | 0.43 to 0.48 | 0.48 to 0.58 |
| `northmere` and `deep-cold` at 0.025, and `burlington`, on their own seeds | 0.906, 0.633, 0.467 | 1.160, 0.671, 0.468 |

`rough-night`'s seed 7611 has had one added overload or two from build to build, and two fail its guard. A margin of 2.1 swings for batteries gave one, but a blind Burlington then took 456 minutes, and a `night-event` reached 104.6%.

## Named numbers

The planner had 201. The ladder, postponing, the hourly sizing, the ramp of doubt, the separate steps for light air and a dozen margins went as mechanisms.
Others were two names for one idea, such as three lacks of 0.3 °C, or only aliases. Those merges were measured together and not one by one. Taken with them, mild nights lost about 0.02 firm kW.

## What is still wrong

- Blind first plans on tight streets of identical houses hold more homes than they did, and [pass the no-event peak more often](bugs/first_plans_hold_homes_at_floor.md).
- With `-kinds`, `two-events` fails `added_overload` (2 of 60) and `feeder_rebound` (103.3%), `real-homes` fails `recovery` (366 minutes), and `half-delivered` misses its promise by 49.6% where 45% is known. `all-strips`, `all-inverters` and `preheated-rooms` fail `reported`.
- `all-strips` admits about 0.57 and gives 0.70 on seed 1, against 0.64 and 0.85.
- An ask under the capacity is compiled twice.
- Admitted kW lies closer to firm kW than it did, most of all in `night-event`.
- On 200 homes behind transformers that sit at their limits, the warning of a late recovery came and went on a night that passed, and came only 85 minutes ahead on one that failed by a minute.

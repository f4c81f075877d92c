# Why drawn nights recovered late

## The problem

Of 40 drawn nights of 1,300 homes with no fault, 8 failed `recovery`, 3 `debt` and 4 `added_overload`. Seven of the 8 had a second cut.
A throwaway build wrote out each round's beliefs beside the true load: how cold each kind of device was, how many were held, and what load the round expected.
Most runs below are of the failing night cut down to 250 homes, which showed the same faults in a sixth of the time. Each figure is one run. "Never" means not before the next cut.

## Each change by itself

| What the trace showed | Change | On | Before | After |
|---|---|---|---|---|
| Furnaces stayed on turns until the next cut, and were held for preheating with no boost. In light air a quarter hour off costs a degree | A furnace is freed after any cut, and is not held for preheating | Three nights of 1,050 to 1,300 homes: minutes to recover | 477, 587, never | 30, 1, 19 |
| | | The first of them: hours under a plan, and the second promise | 13.0; 0.15 kW | 7.8; 0.13 kW |
| Between two cuts, inverters cooled from 0.55 to 0.97 °C short while their neighbours were preheated. A claim in preheating goes by slack for the next cut, and falls steeply with each part of a turn, so they won only their least cap | A home that is 0.3 °C short bids as in a recovery | Two nights with no programmed battery: minutes | 417, 451 | 0, 2 |
| A short battery was simulated as charging at 5 kW whenever it was free. But a cap only limits what its programme wants, and in the evening that is nothing. The planner expected 2.9 kW a home where 0.7 came | It makes up a debt only at its usual rate, from when it begins to charge until it next supplies | A morning cut, once batteries were freed for the sun: minutes to recover | 389 | 0 |
| Held batteries missed the morning's sun, and had no way to make it up. Their solar charging is in other load, so the ledger had no room for their turns | They bid to leave from two hours before it | That cut: battery debt | 18.2% | 3.1% |
| A history's hour of charging was divided as if it began or ended there. Under a rising sun that made a saw: 2.3, 3.1, 2.2 and 3.1 kW a home in successive half hours, where the truth fell smoothly from 2.7. The teeth set the ceiling | A slope is divided as a slope | That cut on 1,050 homes: feeder's peak | 110.5% | 97.2% |

Two faults of a feeder's limit were found on the way: [one in a cut](bugs/limit_in_a_cut_makes_new_peak.md), and [one that is lifted](bugs/lifted_limit_makes_new_peak.md).

## Tried and dropped

| Tried | Result |
|---|---|
| Telling sunshine by the hours in which houses feel the sun | Houses with no windows show none, so solar charging passed for night charging. Sizing then refused two calls of three. The clock is used instead |
| Counting the sun that a held battery misses, in sizing too | One call in three was cut from 1.0 to 0.68 kW. It is counted only when plans are compared |
| A battery that always yields to cold homes | On a feeder at its ceiling none left, and they ended 28 to 32% short. Once the sun shines its claim is its debt: 2.0% |
| Taking a battery's rate as the highest so far that day, and not the day's highest | It is nearer the truth at sunrise, but raised the peak by 2 to 3.5 points on three runs of five, and warmed nobody sooner |
| Letting a starved transformer's homes go between two cuts, as after the last | No change on four nights. The guess was that these were the cold homes, and they were not |

## What is left

- **Heaters that run flat out at -25 °C.** Their debt can only leak away, and with two cuts of four hours, 5 to 9% of homes stay a degree colder than their twins. Sizing expected 3 to 4%.
- **A forecast that is 2 °C too warm** took one night's debt from the 0.19 °C that was sized to 0.30, with the feeder at its ceiling throughout.
- **An outage of 45 minutes in a recovery** takes heat that no room is left to repay.
- **`added_overload` on transformers of five homes is mostly chance.** On two such nights 3 and 2 of 80 had it, and each twin, judged against the other four, had 2.4 and 3.4.
- **At midday, room behind solar panels is counted twice:** the sun is held back in case of snow, and the batteries' charging from it is in other load. Homes that are still held then cool. Nothing that a battery reports before sunrise tells solar charging from a timer, so headroom was left as it is.
- **[A deep cut of one hour on a level load](bugs/brief_cut_frees_batteries_into_peak.md)** runs out of time before its batteries are full.

On 24 fresh calm nights of 500 homes, before the ceiling came to outrank the six hours, 1 failed `recovery`, 2 `debt` and 3 `added_overload`: four nights in all.

# Loads that wait: water heaters and cars

## The problem

Winter programmes get much of their cut from tanks and cars, and the product had neither. Whatever was not a battery was a heater, in about 40 files,
so a car would have been given a comfort floor, and a quarter of its rating as its normal draw.

Figures are *admitted; firm* kW a home. "Two feeders" is `all-electric` with 1,500 homes and no faults. Other work changed the planner between rows, so compare only within a table's row.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How is a new kind kept from a replica at format 4? | Ask the level in the import; have the encoder refuse the value | The encoder. Our first version only asked, and the comparison with the release found at once that it takes kind 5 for a heater. Now no proposer can log one |
| What is a car to the planner? | A job with a release time and a deadline; a store | A store whose drain is what it would draw with no event. Its lack is then just what was withheld, a car that has yet to come is the same with an expected drain, and the deadline is a floor that moves. The allocator learned one trait, `Waits` |
| What does the ledger charge for a car that is freed? | Every minute withheld, at full power; a debt that each booking reports; a night's need from its first cap | The last. The first never credits a turn, and the second would have the ledger take the planner's word for the debt. It needs no new field: the normal draw is the mean over 12 hours |
| How does a charger know its deadline? | A time of day; the time left | The time left, so it holds after a power cut has taken the clock |
| What is a tank's baseline? | Its usual hour; a shadow fed its true use | The shadow. A shower is 2 kWh, about all that a tank gives in a cut, so the usual hour would pay by luck |

## What each change gave

| Change | Where | Before | After |
|---|---|---|---|
| Tanks and cars at all, bidding by their own slack | `all-electric` at 0.01, against `northmere`; two seeds | 0.97; 1.16 | 1.17; 1.34 |
| They yield to homes until those are due, and claim by the cube of their slack | Two feeders | 1.14; 1.30 | 1.29; 1.40 |
| A car that is away is due when its neighbours are | Two feeders | 1.29; 1.40 | 1.43; 1.62 |
| Their swing widens margins, but is not counted into the no-event peak | Two feeders, two seeds: time over the limit | 81% | 77%, at the same kW |
| Homes leave before the cars come, and a charger with little to give is not held | `two-events` with tanks and cars: a half-hour cut at 15:00, asked 1.0 | refused | 1.00; 1.11 |
| A street's cars are weighed together against its room | `real-homes` with tanks and cars: transformers with added overload, of 108 | 5 | 3 |
| A tank's shadow calls where its neighbours have been seen to, and by lot if it rests beyond that | `tanks-and-cars`: the report's worst error | 0.25 | inside the guard |
| A new owner goes on from the totals that were saved | `two-events` with tanks and cars, after 12 hours with no servers: the same | 0.17 | 0.10 |
| Tanks are topped up in the last half hour before a cut | `tanks-and-cars` with four hours' notice; three seeds | 1.36; 1.65 | 1.38; 1.67 |

The third row was the surprise. We had taken the cold homes for a matter of priority, and tried five orders of claims, none worth more than the second row.
A table of the simulation by kind showed cars full by 02:30. A charger that had not yet seen a car assumed a stay of ten hours from the call.

In `cold-week` we had hoped for 0.5 to 1 kW a home. With its first two peaks each asked for 4 kW, on one seed, the promises were 2.23 and 2.40 with tanks and cars, and 1.80 and 1.92 without.
The morning's 0.43 is all that its tanks draw. The evening peak fell short of its promise in both runs, at 1.75 and 0.78, which is not traced.

## What failed

| Tried | Outcome |
|---|---|
| A tank's full mark as a maximum that fades over a week | It faded as fast as the tank loses heat, so every tank looked full. Baselines were 9% low |
| Its deadband as the most that it had been seen to lack at rest, or 15% more | Shadows called in step: 0.48 kW a home too much in a cut's first minutes, or 0.1 after 98 minutes of a quiet night |
| Letting homes leave faster, at an even rate, where room is about to run out | No better than before: feeder rebound 111 to 112% |
| Letting them leave at once before any peak, and not only the cars' | `night-event` went from 91-98% of its twins' time over the limit to 111-112% |
| Taking a street's passed peak from its own cars' runs, and not from its feeder's rise | No more kW, and no fewer overloads. Time over the limit rose from 77% to 90%, and feeder rebound from 93% to 101%: a truer peak is a looser bound |
| Where turns cannot fill all of a street's cars, running them one after another, uncapped if need be | `real-homes` with tanks and cars, two seeds: 7 and 4 transformers with added overload |
| Letting no tank or car go there until it is pressed | 5 and 2. Seeds differ by as much, so the 5 to 3 above may be chance too |
| Letting chargers bid to leave too | The ledger charges a freed one for a whole night's need, so they found no room, and got no turns meanwhile |

## A second attempt

The first two bugs below were tried again, with other kinds of change. None was kept, since none passed a guard that had failed and most cost kW.
"Night" is time over the limit in `night-event` with tanks and cars, on seed 1. "Added" is transformers with added overload on seeds 1 and 2: first of 50 with no servers, then of 81 in `real-homes` with tanks and cars.

| Change | Night, 318 homes | Night, 616 homes | Added, no servers | Added, real homes |
|---|---|---|---|---|
| None | 113% | 115% | 4, 6 | 7, 2 |
| Tanks yield to homes only if the later room covers half of what they will want | 111% | | 6, 4 | |
| A tank that finds no turn may leave | 114% | | 5, 8 | |
| Both, and all leave before the morning's showers as before the cars | 122% | | 6, 4 | |
| A street whose peak comes after the cut keeps no debt | | 110% | 6 | |
| A street holds only the share of its tanks and cars that it can repay | | 111% | 5 | 3, 2 |
| The last two together | | 108% | 6 | |
| Cars outrank warm homes once their backlog fills the night | | | | 4, 2 |
| Turns leave a margin for free tanks' bursts | | | 3, 6 | 3, 2 |
| The share, the margin, and cars first from a backlog of 0.7 | | | 4, 4 | 8, 2 |

Holding a share took 3 to 7 points off the time over the limit in `real-homes` and `all-electric`, and is the one to build on. Three streets that were traced had three causes: cars freed together with tanks, cars forced by their deadline, and showers on a street that was 0.6% over.

## What is still wrong

Most of this was found by putting `all-electric`'s tanks and cars into other scenarios.

- Topping up gains little, since a thermostat keeps its tank within 0.4 kWh of full on average. A tank with a mixing valve could store several kWh more, but the protocol cannot ask for that.
- On a street with six or seven cars, the night's energy may not fit under the limit. A few such transformers [pass their no-event peak](bugs/cars_add_overload_on_tight_streets.md).
- The planner runs each tank at its mean use. Real ones reach their floors sooner, so it underrates what they take in a long recovery.
- On a grid that is over its limit for two fifths of the day, a cut at night [adds to that time](bugs/night_cut_with_appliances_over_limit.md), whether tanks are held or not.
- With tanks and cars, `rough-night`'s report [misses its guard](bugs/rough_night_with_appliances_misreported.md) on seed 1.

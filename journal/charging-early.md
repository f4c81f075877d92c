# Charging cars early under protection

## The problem

Protection let cars wait as long as they could. In `blackouts.yaml` the power fails for 45 of the last 70 minutes before they are due, and on 17 seeds of 25 some left up to 4.3 kWh short. With no plan they would have been full for hours.

Tracing those cars showed four causes:

- A car ranked below warm homes until its time had nearly run out, so room went to turns that thermostats did not use.
- New plans were sent only for overload or cold. A car that needed more than was forecast kept a cap of zero all night, beside 15 kW of room.
- Where a street with no meter gives a quarter hour up, its load is kept level with its baseline. A late car's part of that baseline has passed, so it never fitted.
- On a few streets the planner has no room at all: three homes on 22 kW, with 20 kW of heating in its forecast.

## What each change gave

The runs stop as the power fails. "Short" counts cars that then lack more than they can take afterwards. Time over the limit is a share of the twins'.

| Change | Seeds | Short | kWh lacking at 04:00 | Time over |
|---|---|---|---|---|
| None | 5 | 9 | 798 | 2.0% |
| Only replanning for cars | 5 | 4 | 517 | 5.3% |
| That, and ranking them ahead of warm homes, to be full three hours' charging sooner | 5 | 3 | 33 | 2.5% |
| None | 15 | 16 | 2,355 | 5.8% |
| Both, and batteries and the narrow margin for late cars | 15 | 4 | 72 | 5.9% |
| And a late car comes on top of a level load | 15 | 1 | 45 | 6.8% |
| The same | 30 others | 7 | 111 | 5.6% |
| And the charger keeps an hour in hand | 15 | 0 | 47 | 6.7% |

The last is for streets with no room. Their cars were forced by their deadlines anyway, so that load only comes an hour sooner. It applies to no event's plan, whose promise counts on that hour, and not in a pickup's queue. A charger of another make may not do it.

No promise then broke on seeds 101 to 120, nor on 121 to 140 with every link lost from the first outage on. Nor did one later, on 801 to 820 and 901 to 920. The judge excuses nothing: by the true load, every shortfall that we traced could have been prevented.

## What it costs

The `protect` scenarios have no managed cars, and `protect-cars` gave the same figures before and after. These rows add the cars of `all-electric`, at a scale of 0.002, on seeds 1 and 2.

| Scenario | Time over the limit, % | Degree-hours | Plans for each device |
|---|---|---|---|
| `protect` | 0 and 0, to 0 and 0.3 | 0.03, to 0.02 | 9.7 and 12.8, to 15.5 and 20.7 |
| `protect-deep-cold` | 20.7 and 27.1, to 26.7 and 32.1 | 0.53, to 0.53 | 36 and 39, to 44 and 48 |
| `protect-no-servers` | 15.8 and 26.2, to 15.1 and 19.1 | 0.10, to 0.09 | 3.6, to 5.7 |

In deep cold the share of cold homes fell from 7.0% to 4.2%, which passes its guard.

## What failed

| Tried | Outcome |
|---|---|
| A margin of 90 minutes in place of 30, and nothing else | 14 short cars became 9 |
| Caps in steps of 0.5 kW, in place of four levels | No fewer were short |
| Giving up quarter hours for a late car, as for cold homes | 7 short in place of 4, since it did not fit in them. Once it did, this added nothing |
| Replanning only for cars that are late | A fifth fewer plans, and as little lacking at 04:00. But 30% more was lacking at 01:00 |

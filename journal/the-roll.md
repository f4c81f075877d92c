# The roll

Settlement used to work out afterwards whose event a kWh was. Replicas inferred from each plan's names and times which events it served. The owner corrected that from the recalls that cancels had left, to find the homes that had slept through an amendment. Each minute was then divided by seven ranks. Of 90 bugs drawn at random, 14 came from that inference, and nobody could check a row by hand.

From level 7 the planner says which events each plan is for. The booking carries that, replicas check it, and they write the roll as the plan is issued. Withdrawals, releases and protection never add to one.

## Where it is written

| Option | Result |
|---|---|
| Have replicas go on reading the plan | A plan names only a few events, so the rest were guessed from scope and time, with an exception under a programme's limits |
| List the events with every grant | Not built: every replan would repeat them |
| **List, for each transformer, only the devices that join** | Chosen. A replan that adds nobody costs two or three bytes |

A reservation keeps its list with the transformer until the verdict, since any of its plans may yet be dropped. The roll is stored in the sets that events already had, so nothing is converted when the level rises. A booking with no list is from before that, and goes by the old rule in `roll6.go`.

## Amendments

A home that is silent through an amendment makes the new cut with its old plan, and must be paid for it.

| Option | Result |
|---|---|
| Have the owner add such homes as the cut starts | Not built: there may be no owner then |
| **Inherit them all as the amendment is admitted, and strike off each that acknowledges a later plan in time** | Chosen. It needs no log entry of its own |
| Count inherited homes as if they were booked | Not built. An event that a home is counted for is always allowed to it, so the planner could have booked it for a longer cut than its limits allow. They count ahead of the cut only as far as the limits allow, and in full after it |

The first version inherited overridden homes too. They take no new plan, so nothing struck them off. That was the whole of a bug that we had [put down to another event's caps](bugs/amendment_beside_an_event_leaves_empty_rows.md).

## Dividing overlaps

Three tiers are left of the seven ranks: a cut that has the device on its roll, a cut that has it in scope, and a recovery. The other four were weights in disguise. One was not quite: an event with no promise in a section weighed one watt over a roll of no load, and so outweighed every other until that was changed.

| Weight | Result |
|---|---|
| The promise, over the baseline of the roll | The same failures as the next on 300 seeds. But a small ask beside a deep one, on seed 342 or 449, was reported as -4 kW of 6 again |
| **The same, with what the event's other homes draw in catching up added to the promise** | Kept. It is the first wherever nothing is catching up, which is the case that the manual works by hand |
| **And where the weights add up to over one, only what the event's other homes leave** | Added. A deep cut on one street was reported as 21 kW of 29, since a wide event took a share that it did not need. Doing this always changed the plain case too, and what an emergency cut gets |

The split moves kWh between one home's rows, and a programme has one rate.

## What is still inferred

- After a restore, a plan that comes back is the only record of its booking, so its names put it on the roll. A home with no such plan is [paid only by a ruling](rows-held-for-a-ruling.md), and is not counted against its limits.
- A home on the roll earns nothing unless one of its plans had a cap in the cut.
- How a silent device's total is spread over its gap follows its plans.
- Residents are told of an event before they are booked, since the planner may add any home in scope.

## The mixed test

`TestMixedEventsEachHaveTheirOwnHomes` held each street to the kinder of its twin and its mean. Its houses are alike, and began bunched in their cycles, so a twin swung by 8 kW a street and neither baseline would do alone. The thermostats are now spread evenly over the cycle, and the twin alone is the baseline. That takes chance out of the test, and chance was the cause of [most of its failures](bugs/small_ask_beside_kept_out_homes_reported_short.md), so those seeds are kept as they were.

It now takes and restores real backups, which at once found two faults. Homes that were on no roll were paid for the minutes after a lost plan. And a plan that still named a lost event put its home on the roll of a new one with the same id.

| Run | Seeds that failed | How |
|---|---|---|
| The old test on the last release, from seed 8100001 | 8 of 600 | Three rolls that counted and paid different homes, four reports, and one cold home |
| The new one, from 9200001, stopped early | 3 of about 860 | Two small asks after an earlier cut's echo, since mended, and one amendment. Three more passed a bound on cold that we had guessed, by 0.01 °C, and it is now the floor |
| From 9300001, with that mended | 10 of 2,000 | Three narrow events, since mended. Five [short beside homes that they cannot hold](bugs/event_beside_homes_it_cannot_hold_falls_short.md), and two [amendments](bugs/amendment_gets_less_than_cancel_and_call.md) |
| From 9400001, with both mended | 3 of 400 | All were short on their streets, and one had a cold home too. On 9400156 the streets gave 11 kW of 21 and no shortfall was shown, since the report had enough |
| From 9500001 and 9700001, once cuts were steered | 2 of 900, and none of 400 | Both were promised under 4 kW beside homes at their limits, and showed their shortfalls |

So a few seeds in a thousand still fail. No roll has, and in the last three runs every report that was short had its shortfall shown. The first row is of another test, and is no baseline for the rest.

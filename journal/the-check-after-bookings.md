# A check after every booking

**After any booking, a check simulates the plans in the ledgers as if they were the last, and sets the feeder's load against its no-event peak. It raises an alarm and fails simulations. It refuses nothing.**

## The problem

The ledger holds each transformer to its limit, whatever the planner thinks. Nothing did that for a feeder. The planner once expected 158% of the no-event peak and sent the plans, and nobody was told.
The guard `feeder_rebound` sees only the plans that came to be followed. A wave that would have made a peak had the links then failed goes unseen, unless a scenario happens to cut them in that minute.

## Options

| Option | Verdict |
|---|---|
| Refuse a wave that would pass the ceiling | An earlier trial did. It left a level load at 125%, whose first plans were already wrong, broke ten tests, and cost 9% of a run |
| Simulate the whole feeder after each booking, from a fresh forecast | Not built. A night has 600 to 700 minutes with bookings, against about 90 whole rounds, and a forecast alone is 7 to 14% of a run |
| Use only the simulation of held plans with which each whole round begins | Free, but it comes every ten minutes, and misses the waves between. It would have missed the first find, below |
| **Start from that simulation, and each minute redo the transformers that have new plans** | Chosen. Under fixed plans transformers do not affect each other, so their loads add. It took 1.1% of the processor time in a 40-second profile of four drawn nights |

It shares the forecast and the houses' model with the planner, so it cannot see their errors. The twins do that. It shares no decision, and its bound is its own: the highest no-event load from an hour before the cut until eight hours after the moment in question.

## When it trips

The planner lets homes that are due go 3.5% past its ceiling, and lets plans stray by 0.6% before it replaces them. So the alarm begins at 5%. A feeder of under 800 homes gets two heaters more, as in the planner, and one of under 300 is not checked.

Weather, overrides and outages can raise the expected load too. They raise the alarm, but are no fault of a booking. So a simulation fails only if bookings added two points since the last whole round, under the same forecast.

## What it found

On the first five drawn nights with faults, of 1,300 homes, four stayed at 99.6 to 103.6%. The fifth tripped at 106.7%, for one minute: a cancel's withdrawal had left many plans to end together eleven hours later. The next round mended it, so no other guard could have seen it.

I had expected first plans to trip it most, since they have the least room. None of those five did. Later some did, and that was the check's own error: it took every freed thermostat to start at once, where first plans count on those that rest. It now lets them rest.

It also showed a true fault that the twins had not yet been asked about. On a drawn night of baseboards it tripped in every other round of preheating, and the whole night then reached 126%. Rounds had moved to every 15 minutes, while a transformer rested for 19, so the load swung with a period of half an hour. My first guess was that the credit for unused turns was to blame. Removing it left 120%. [A shorter rest](only-the-room-that-is-needed.md) left 106%.

It then tripped on about one drawn night in nine. Most of those were [real peaks at the end of plans](no-peak-at-the-end.md), and the rest are [an open bug](bugs/waves_book_a_peak.md). Just after a call it adds up to two simulations of the feeder, to the 17 of the call and its next round.

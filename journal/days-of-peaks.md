# Days of peaks

## The problem

A winter programme books two four-hour peaks a day, on days running. At 982751f3 a call could start 24 hours ahead at most, had one flat ask, and took all that it asked for before the next was heard.
In `two-peaks` the morning was admitted 0.80 kW a home and the evening 0.63 and 0.65 (seeds 7002 and 7001). `cold-week` could not be run.

Figures are kW a home, from single virtual runs unless a count is given. *Heat alone* is `cold-week` with no tanks or cars, at a quarter of its size.

## Shapes

Among the servers, one figure for a shaped event is always its deepest step, so raises, make-ups and extensions work as they did. A profile travels beside it, and operators are told the mean.

| Tried | Result |
|---|---|
| Scale the whole shape down by one factor | Not built. Where power binds it lowers shallow steps that could be had in full |
| One `Firm`, with each step promised the lesser of that and its ask | A shallow step that was a little short set `Firm`, and so cut the deep one too. 0.4 then 0.9 was admitted 0.379 and 0.379, and delivered 0.38 and 0.91 |
| Each step gets its own worst quarter-hour, and shallow steps may be aimed a tenth deeper | The same call is admitted whole. Chosen |

The second was expected to do, since a cut aims 4% above what it promises. First plans lose more than that to the ledger.

## Seven days

The limit is checked when an entry is applied, so it follows the state's format level: a call that format 4 refused stays refused on replay.
A far call needs no longer plan. It is simulated from before the preheating of the first cut that it touches, and three peaks take about 190 steps, so the bound on a timeline went from 128 to 256.
A forecast covers one day and is repeated. It began with the simulation, so a morning peak after an evening one was promised on the weather of the morning before. It now covers the order's own cut and recovery, and the neighbours get the repeats.

Working out what six far events would give, every ten minutes, was 60% of the processor time of a run. The pause is now a quarter of the time to the cut.

## Changing the start or the ask

Shards key recalls, settlement and commitments on an event's start, and a promise "can only add". Moving the start in place would have touched all of them, and would have had to give up the old promise before the new was known.
So an amendment is a new call that is planned without the old event, and one entry admits it and cancels the old. The cost is a new number. OpenADR already followed such a line of events, for restores, and keeps its id.

## Sharing

A series is decided one peak at a time, since a reservation cannot be built upon. The next peak gets its id only when the last is decided, so an urgent call waits for one peak.
Each offer weighs its neighbours twice, with and without itself, and takes what they can have to fall evenly between the two.

On 100 test homes, two three-hour peaks an hour apart, in kW:

| Rule | Weaker peak first | Stronger peak first |
|---|---|---|
| One by one | 67, 64 | 88, 41 |
| The same part of what each could have alone | 52, 55 | Not run |
| The same part of the ask, but no worse than the rule above, and only if a kW given up gains a tenth of one | Not run | 58, 59 |

The first rule lowered the worst peak, to help one that was already better off. The same part of the ask alone would let a warm day's hopeless peak drag a cold one down, hence the two bounds.

Its figures also showed that the second peak had *less* when the first was promised less: on 200 homes, 109 kW with the first at 80% of its capacity, and 130 at 90%.
Homes were preheated only for an ask near the limit. They now are whenever another cut begins before recovery is due, and the curve falls evenly from 150 to 129.

## What a peak is weighed with

Six peaks of 1.2 kW a home on 3,090 of Northmere's homes showed four more faults. Each row adds to the last.

| Change | Admitted, in order |
|---|---|
| As above | 0.74, 0.45, 0.13, 0.78, 0.77, 0.85 |
| Later cuts are simulated with the preheating that their own plans will have; a cut answers only for its own guards and later ones; the slope is taken between half of the promise and all of it; the feeder's peak is looked for beyond the forecast's day | 0.82, 0.76, 0.75, 0.79, 0.80, 0.86 |
| A lone peak is weighed on its own day's forecast too | 0.89, 0.75, 0.74, 0.80, 0.80, 0.87 |

The second row's four changes were not run apart. The traces showed what each was for: the third peak got nothing on the largest feeder since the second's homes were cold, which it could not mend.
And most of what a morning seemed to lose to the evening before (1.20 alone, 0.75 after it) it lost to having no boost in the simulation, so the evening gave up a quarter to gain it 0.03.
The first four were then delivered at 1.01, 0.80, 0.99 and 0.80. At full size, by the simulator's charge for planning, the answer takes about a minute.

An order is not checked against cuts that end before it begins. It cannot change them, and a difference of 1% in how one was simulated had refused the middle peak of `day-ahead-refused`.

## Delivering more than the promise

A morning that delivers more than its promise was expected to spend the evening's heat. Holding a scaled-down peak to its promise, while the next was short too, was built and taken out again:

| Firm, morning and evening | Free | Held to its promise |
|---|---|---|
| The Northmere series | 1.01, 0.80 | 0.91, 0.78 |
| `two-peaks` at 0.6 of its size, asking 2.5, seed 7002 | 1.89, 1.46 | 1.87, 1.38 |

Six hours mend most of it, and once both cuts are in one timeline the morning is already sized to keep the evening's promise.

What did cost heat was a replan in the last quarter-hour before a cut, which dropped every boost: the load fell by 1.9 kW a home fifteen minutes early. Keeping the boost took that evening from 1.27 to 1.38.
At such an ask it still sags in its last hour, to 1.48 of the 1.66 promised, where an evening with no morning before it holds.

## A load past the ceiling that is not the offer's

Once sizing bounded the load that homes which must run put past the feeder's ceiling, a lone 90-minute call for the next morning fell from 1.34 to 0.24 on Northmere's homes, and to nothing on one feeder.
The simulation showed 6.6% past the ceiling seven to nine hours after the cut, and 6.5% with no cut at all, so the search ended at zero. Why it is there with no cut is not traced.
An offer now answers only for what it adds, and may add half of the usual bound. That call is admitted 1.34 again, and gave 1.49.
Its feeder reached 106%. Asked for 0.57 it reached 107%, against 105% while only 0.24 was admitted, 104% before the bound, and 103% at the start of this work. So the bound was not what held it.

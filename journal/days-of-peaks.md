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

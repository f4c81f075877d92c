# A feeder's limit

An engineer wants "keep this feeder under N kW" that takes only what is needed. An event cuts a fixed amount for fixed hours, and protection looked at one transformer at a time.

## Shares of the mean

Dividing the figure into a lower limit for each transformer would need no new code in the planner. But each street then keeps its own margin of 2.8 standard deviations, and sixty such margins are about eight times the feeder's one. We did not build that.

Instead a first pass sums the streets' forecasts. What the feeder has too much or too little in each quarter-hour, after one margin, is divided by the load that each street's homes could give.
A share bounds only a street's mean. Turns are whole, so a street may pass its share by half a turn, and the roundings cancel. The rest of protection is unchanged, including its order of remedies and its bound on cold.

A feeder lives whole in one shard, and a new owner works its streets' shares out again.

## Measured

One feeder of 1,200 typical homes on roomy transformers, from noon, with 400 devices cut off at 18:20 and every server killed at 18:58. The figure was passed to the simulator's order by a patch that is not kept. Loads are quarter-hour means in kW.

| Limit | Seeds | Peak with no order | Peak | Quarter-hours over, without and with | Homes a degree colder |
|---|---|---|---|---|---|
| 2,700 | 7001 to 7003 | 3,010, 3,006, 2,926 | 2,645, 2,638, 2,650 | 8, 15, 17; none | 1.1 to 2.0% |
| 2,550 | 7001 | 3,010 | 2,515 | 24; none | 2.8% |
| 2,400 | 7001 | 3,010 | 2,456 | 35; 18 | 3.0% |

No guard failed. A limit of 3,300, in an earlier build, sent no plan. With a two-hour event of 1 kW a home at 17:00 and no faults, the peak was 2,675 and 2,666 under a limit of 2,700, where it was 2,983 and 2,985 with none.
The event was then admitted at 0.95 and 0.88 kW in place of 1.0, since its recovery has less room.

## What went wrong first

| Version | What happened |
|---|---|
| The margin included thermostats' swings while they took turns | Turns remove those. The peak was 2,628 to 2,661, with 18 plans a device; without them, 2,637 to 2,664 with 11 (pickups have since added about 3) |
| Events' recovery aimed at the figure itself | It reached 2,702 and 2,703. It now keeps 1.5% |
| No narrower margin before giving up | At 2,400 the peak was 2,592, and is now 2,456 |
| Only steps that began within a timed order | The first 25 minutes were unplanned, since each transformer's steps have their own phase |

## Several feeders

Feeders in different shards get fixed shares, committed with the order, and control refuses shares that pass the limit. No message ever moves room between shards, so there is no protocol to model.
Dividing by homes or nameplates would need no forecast, but feeders differ widely in how they are heated. So the server asks the owners for their peaks first, and the request's digest leaves the shares out, since a repeat may be divided differently.
Two unlike feeders of 1,300 homes in all, with every server killed at 18:58, peaked at 2,974 to 2,978 kW under a limit of 3,050 on seeds 7001 to 7003. With no order they reached 3,347 to 3,436.
What fixed shares strand, where feeders peak at different times, was not measured.

## Not done

Fixed shares have since given way to [budgets that move](budgets-that-move.md).
A street that cannot give its share does not pass it to one that could. With under a day of meter readings the forecast's error, and so the margin, can be a third of the load, and homes are then held more than is needed.

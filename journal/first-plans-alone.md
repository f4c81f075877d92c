# First plans that keep the promise alone

## The problem

Admitted kW is a promise, and any plan may turn out to be the last. But with every link cut for good 20 seconds after the call, textbook delivered 0.45 kW a home of an admitted 0.7.

Until a device acknowledges, the ledger charges it its normal draw even while it is off. On textbook that left room for four to nine turns on a transformer whose homes need eight just to stay as warm as they are.
So about half the homes got a [short first plan](replanning.md) that ended during the cut, and the promise rested on a replan.

## Options

Textbook, seed 11, links cut 20 seconds after the call.

| | Firm kW a home | Recovery, minutes | Debt at the end, °C |
|---|---|---|---|
| Short first plans (f10456f) | 0.45 | 280 | 0.02 |
| Whole plans for all, with the turns that fit | 0.75 | never | 0.70 |
| Whole plans, and the warmest winners are let go where the ledger has no turn | 0.75 | 334 | 0.00 |
| The same, letting the coldest go | 0.75 | 319 | 0.01 |
| The third, keeping a further standard deviation for each home let go | 0.75 | 360 | 0.02 |

We did not build two others. Promising only what short plans deliver is honest, but would refuse a third of an ask that can be met. Charging a smaller allowance weakens the ledger for [half-delivered events](half-delivered-events.md).

A home that is let go costs the ledger only the allowance that it has already, and its run is still counted against the transformer and the ceiling. The short plans relied on the same, during the cut instead of after it.
I expected letting the coldest go to be better, since they need a long run anyway. Over five runs its recovery was no better on the whole, and it had six added overloads against one. So the warmest go (b38ce83).

The promise now comes from the simulation of the first plans themselves. That removed a second simulation: `BenchmarkOffer` went from 13.1-13.9 to 11.3-13.2 µs a home.

## Blind plans need wider margins

[Later changes](more-from-tight-grids.md) narrowed the margins, which is sound when a replan follows every ten minutes. With no dispatcher they were not.

| 1,000 textbook homes, links cut | Added overloads | Worst rebound, % | Longest recovery, minutes |
|---|---|---|---|
| Narrower margins, 9 seeds | 7 of 450 | 104.1 | 304 |
| Half a standard deviation more on each transformer, and one on the feeder, 12 seeds | 3 of 600 | 101.9 | 363 |
| One and one, 12 seeds | 2 of 600 | 99.9 | 528 |

On 2,000 homes, asked for 0.7, for 1.5, and for 1.5 at 0.9 times nameplate, there were still 17 added overloads of 900. The homes that are let go were suspected, but most fell five to ten hours after the cut. They came from the new rule that hastens overdue homes out:
without readings, it left them cycling in step. First plans now do without it (7 of 900), and keep a quarter of a deviation on each transformer (8 of 900, and recovery 15 minutes sooner).

On four fresh seeds of those three files:

| | f10456f | 082f303 |
|---|---|---|
| Least share of the promise delivered | nothing | 106% |
| Added overloads, of 1,200 | 14 | 11 |
| Longest recovery: asked for 0.7; for 1.5; at 0.9 times nameplate | 336; 343; 454 | 367; 394; 508 |

So with no dispatcher all night the promise holds, and recovery can miss its six hours. The room kept for overrides is never handed back, and there is up to three times the cut to repay.
About one transformer in a hundred gets added overload either way, which is the guard's limit.

## Returning devices

One in fifty waited over two minutes for a plan. Logging each one's fate showed three causes, and lack of room was not among them:

| Cause | Change |
|---|---|
| A transformer sent its waves first, one every 40 seconds, and attended to newcomers only after the last | Newcomers go first. Devices that a round has passed over are remembered, so they cost no further rounds. |
| A rule against drawing in homes that the call had left out also caught those that had missed the call | Removed |
| The round "40 seconds after a call" came after 60, as the planner was polled every 20 | Polled every 10 |

A new owner also made plans for devices that were offline, because its first round came before it could call them silent. It now waits three reports, not a minute.

At `--scale 0.02`, on four seeds, p99 went from 90-134 to 45 seconds on `speed.yaml`, and from 107-125 to 20 on `surge.yaml`. That was before the polling was changed.

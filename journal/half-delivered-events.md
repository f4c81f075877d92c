# An allowance for plans that may never arrive

## The problem

Headroom is the limit less the load that is *not* under a plan. But whether a device is under a plan is not known when its neighbours' turns
are booked. If the ledger counts a heat pump as off from the moment its plan is issued, and that plan is lost, the pump goes on heating in minutes that
were given to others. The sum of caps stays under the headroom, so the promise holds on paper while the transformer overloads.

## Options

1. **Assume delivery**, and leave losses to the reserve and to replanning.
2. **Charge an unacknowledged device its full rating.** Safe, but twenty 3 kW pumps would fill a 50 kVA transformer before any turn was booked. Not built.
3. **Charge it its forecast normal draw**, wherever any plan it may hold, or the lack of one, leaves it without a cap. The acknowledgement frees that.

## Measured

`experiments/allowance/half-delivered.yaml` is the textbook grid, asked for all it can give, with the feeder ceiling out of the way. Half of the links fail five seconds
before the call, and the rest twenty seconds after it, for the whole night. Option 1 is `assume-delivery.patch` beside it, on commit 6903056. Virtual mode, seeds 11, 12 and 13:

| | Allowance | Assume delivery |
|---|---|---|
| Half delivered: transformers with added overload, of 100 | 1, 0, 1 | 14, 14, 8 |
| Half delivered: feeder rebound, % | 91, 91, 93 | 109, 108, 107 |
| Half delivered: mean heat debt next morning, °C | 0.60, 0.58, 0.60 | 0.00, 0.02, 0.01 |
| No links cut: firm kW a home | 0.797, 0.864, 0.916 | 0.792, 0.860, 0.915 |
| No links cut: transformers with added overload | 0, 1, 1 | 1, 1, 2 |

## What we chose

The allowance. We expected to pay for it in firm kW, and did not: it lasts only until devices acknowledge, and the next replan uses the room that frees.

The price is elsewhere. A first plan must fit beside every neighbour's allowance, so it books a thinner recovery. If it turns out to be the last plan, as here,
the homes that got it are still cold ten hours later, though above their floor. We take slow recovery in a night-long blackout of all links over overloaded transformers.

The allowance is a mean, not a bound: unplanned heat pumps cycle, and several can be on together. That scatter is the reserve's job.

## A consequence for the booking rule

A plan that ends earlier than its predecessor grants nothing more, yet it sets the device free sooner. So the rule refuses a booking that raises
granted *or allowance* in a full minute. Otherwise a cancellation could release a whole street at once and count as a lowering.

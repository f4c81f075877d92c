# What a promise counts

A promise used to be the worst step of one simulation, entered for the whole cut. It counted whatever had been sent or asked: minutes before any plan could act, devices that answer nothing, and a raised ask in sections that had promised none of it.
It now counts only minutes from three ahead, devices that answer plans, and the order's own transformers and ask.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A call for the next minute | Its first minutes are promised 0 kW | Moving the start changes what the operator asked for |
| A new owner and silent devices | Owners commit who is unavailable | Waiting to hear every device would make each call after a failover late |
| A plan that goes unanswered | It is doubted after five minutes, in promises and reassessments only | Doubting it in planning too parts the planner from the ledger, which still charges for it |
| A feeder that others made up for | It aims at what is still missing, and at least a quarter of what it lacked | At the operator's whole ask, homes are cut nearly twice over. At nothing, its homes are never armed |
| A shed | Rounds of its own, each side taking the other's plans as given | A timeline for each transformer would touch every rule of the allocation |
| An offer that falls short | Other aims are tried, unless it is within a quarter of what the homes' heat allows | Trying always made an ordinary offer four times slower, for under 2% |

A device that answers no plan is counted on again once that plan has been forgotten, some hours after its end. Nothing but a plan can ask it whether it hears.

## Cost

| | Before | After |
|---|---|---|
| `BenchmarkOffer` | 81 ms | 98 ms |
| `BenchmarkOfferBeside`, beside an event that it leaves whole, or that caps it | 71 ms, 350 ms | 258 ms, 626 ms |
| `burlington-notice` on seeds 1 and 23, admitted kW a home | 0.578, 0.599 | 0.563, 0.585 |
| The same, firm | 0.551, 0.536 | 0.576, 0.540 |
| `no-meters`, admitted and firm | 0.778, 0.755 | 0.776, 0.758 |
| `textbook`, admitted and firm | 0.700, 0.717 | 0.700, 0.717 |
| Homes with no history | | About 28% less is offered, until they are known |

The benchmarks are single runs on a busy machine.
